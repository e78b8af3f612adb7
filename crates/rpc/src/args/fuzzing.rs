//! Gives any text to the readers of cursors, queries and simulations, for `fuzz/`.

use serde::de::IgnoredAny;

use super::{
    Arg, Cursor, Filter, Followed, FollowedTransfers, LogsQuery, Simulation, TransfersQuery,
};

/// Takes `text` as one value, and as an object's fields. Panics if a reader does, or if a cursor
/// differs from what its token gives back.
pub fn read_queries(text: &str) {
    for json in [text.trim(), &format!("{{{text}}}")] {
        if serde_json::from_str::<IgnoredAny>(json).is_err() {
            continue;
        }
        let _ = (Filter::read(json), Followed::read(json), FollowedTransfers::read(json));
        let _ = (LogsQuery::read(json), TransfersQuery::read(json), Simulation::read(json));
        if let Ok(cursor) = Cursor::read(json) {
            assert_eq!(Cursor::read(&format!("\"{}\"", cursor.token())), Ok(cursor));
        }
    }
}
