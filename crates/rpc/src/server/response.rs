//! An HTTP response, as bytes.

use std::cell::RefCell;
use std::time::{Duration, SystemTime};

use http::StatusCode;

use super::outbox::Outbox;
use crate::budget::Hold;
use crate::error::Error;
use crate::reply::{Reply, with_kept};

pub(super) const JSON: &str = "application/json";

/// The web pages that may read a response.
pub(super) enum Readers {
    /// Those that this server has served.
    Own,
    Only(String),
    Any,
}

pub(super) struct Response {
    pub status: StatusCode,
    /// `None` if the status allows no body.
    pub content: Option<(&'static str, Reply)>,
    /// Whole lines.
    pub headers: String,
    pub readers: Readers,
    pub body_wanted: bool,
    pub is_proxied: bool,
}

impl Response {
    pub fn new(status: StatusCode, content_type: &'static str, body: Reply) -> Self {
        Self { content: Some((content_type, body)), ..Self::empty(status) }
    }

    pub fn empty(status: StatusCode) -> Self {
        Self {
            status,
            content: None,
            headers: String::new(),
            readers: Readers::Own,
            body_wanted: true,
            is_proxied: false,
        }
    }

    pub fn refusal(status: StatusCode, error: Error) -> Self {
        Self::new(status, JSON, Reply::refusal(error))
    }

    pub fn with(mut self, name: &str, value: &str) -> Self {
        self.headers.extend([name, ": ", value, "\r\n"]);
        self
    }

    pub fn read_by(self, readers: Readers) -> Self {
        Self { readers, ..self }
    }

    /// `hold` counts its head, until that has been written.
    pub fn send(self, outbox: &mut Outbox, hold: Option<Hold>) {
        let Self { status, content, headers, readers, body_wanted, is_proxied } = self;
        let mut head = Vec::with_capacity(192 + headers.len());
        let mut put = |parts: &[&str]| parts.iter().for_each(|it| head.extend(it.as_bytes()));
        let reason = status.canonical_reason().unwrap_or_default();
        put(&["HTTP/1.1 ", status.as_str(), " ", reason, "\r\n", &headers]);
        if !status.is_informational() {
            match &readers {
                Readers::Own => {}
                Readers::Only(origin) => {
                    put(&["access-control-allow-origin: ", origin, "\r\nvary: origin\r\n"])
                }
                Readers::Any => put(&["access-control-allow-origin: *\r\n"]),
            }
            with_date(|date| put(&["date: ", date, "\r\n"]));
        }
        if let Some((content_type, body)) = &content {
            put(&["content-type: ", content_type, "\r\ncontent-length: "]);
            put(&[itoa::Buffer::new().format(body.len()), "\r\n"]);
        }
        put(&["\r\n"]);
        outbox.push(match hold {
            Some(hold) => with_kept(head, hold),
            None => head.into(),
        });
        if let Some((_, mut body)) = content.filter(|_| body_wanted) {
            let awaiting = std::mem::take(&mut body.awaiting);
            body.into_parts().for_each(|part| outbox.push(part));
            outbox.tell_fate(awaiting, is_proxied);
        }
    }
}

/// Each thread formats the date once a second.
fn with_date(write: impl FnOnce(&str)) {
    thread_local!(static DATE: RefCell<(u64, String)> = const { RefCell::new((u64::MAX, String::new())) });
    // The formatter panics outside the years 1970 to 9999, and a clock may be wrong.
    let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs().min(253_402_300_799));
    DATE.with_borrow_mut(|(second, text)| {
        if *second != now {
            let time = SystemTime::UNIX_EPOCH + Duration::from_secs(now);
            (*second, *text) = (now, httpdate::fmt_http_date(time));
        }
        write(text);
    });
}
