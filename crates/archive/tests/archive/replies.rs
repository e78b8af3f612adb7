//! What is made of a storage's odd and failed answers.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use forewarn_archive::{Objects, bucket, folder};

use crate::objects::DEADLINE;

const TOKEN: &str = "test-token";
const NO_SUCH_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";
/// It is the reply only to a request that has none.
const NEEDS_A_SUM: &str = "<Error><Code>InvalidRequest</Code><Message>Content-MD5 OR x-amz-checksum- HTTP header \
    is required for Put Object requests with Object Lock parameters</Message></Error>";
/// In place of a status: the connection is closed with the request unread.
const RESET: u16 = 0;
/// The connection stays open, and nothing comes.
const SILENT: u16 = 1;
/// The same after the head of a reply, and half of its body.
const HALF: u16 = 2;
/// The body comes a byte a second.
const SLOW: u16 = 3;
/// With this deadline a try may be silent for 2 s.
const SHORT_DEADLINE: Duration = Duration::from_secs(16);

/// A bucket on loopback that gives these replies in turn, and then the last for ever. It fails any `HEAD`,
/// and has no bulk delete.
fn replying(replies: &[(u16, &str)], deadline: Duration) -> Arc<dyn Objects> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let variables = [
        ("AWS_ACCESS_KEY_ID", "test-key".into()),
        ("AWS_SECRET_ACCESS_KEY", "test-secret".into()),
        ("AWS_SESSION_TOKEN", TOKEN.into()),
        ("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap())),
    ];
    let mut left = Vec::from_iter(replies.iter().map(|it| (it.0, it.1.to_string())));
    thread::spawn(move || {
        let mut held = Vec::new();
        for mut stream in listener.incoming().flatten() {
            let mut verb = [0; 4];
            let _ = stream.read_exact(&mut verb);
            let (status, body) = match &verb {
                b"HEAD" => (500, String::new()),
                b"POST" => (501, String::new()),
                _ if left.len() > 1 => left.remove(0),
                _ => left[0].clone(),
            };
            let (length, last) = (body.len(), body.len().saturating_sub(1));
            let head = format!(
                "etag: 1\r\nconnection: close\r\ncontent-length: {length}\r\ncontent-range: bytes 0-{last}/{length}"
            );
            if status == HALF {
                let _ = write!(stream, "HTTP/1.1 206 X\r\n{head}\r\n\r\n{}", &body[..length / 2]);
            } else if status == SLOW {
                let _ = write!(stream, "HTTP/1.1 206 X\r\n{head}\r\n\r\n");
                for byte in body.bytes() {
                    thread::sleep(Duration::from_secs(1));
                    let _ = stream.write_all(&[byte]);
                }
            }
            if [SILENT, HALF, SLOW].contains(&status) {
                held.push(stream);
            } else if status != RESET {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let lines = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
                let has_sum = lines.iter().any(|it| it.starts_with("x-amz-checksum-"));
                let status = if has_sum && body == NEEDS_A_SUM { 200 } else { status };
                let _ = write!(stream, "HTTP/1.1 {status} X\r\n{head}\r\n\r\n{body}");
                let _ = stream.read_to_end(&mut Vec::new());
            }
        }
    });
    bucket("history", "", variables.map(|(name, value)| (name.into(), value)), deadline).unwrap()
}

#[test]
fn a_put_outlasts_resets_and_a_busy_server() {
    let replies =
        [&[(404, NO_SUCH_KEY)][..], &[(RESET, ""); 2], &[(503, ""); 3], &[(200, "")]].concat();
    let objects = replying(&replies, DEADLINE);
    assert_eq!(objects.get("a", 0..1).unwrap(), None);
    assert!(objects.put_if_absent("a", "x".into()).unwrap());
}

#[test]
fn a_write_outlasts_two_silent_tries() {
    let after_silence = || replying(&[(SILENT, ""), (SILENT, ""), (200, "")], SHORT_DEADLINE);
    thread::scope(|scope| {
        scope.spawn(|| assert!(after_silence().put_if_absent("a", "x".into()).unwrap()));
        scope.spawn(|| after_silence().delete("a").unwrap());
    });
}

#[test]
fn a_put_of_a_whole_part_is_repeated_though_its_first_try_took_the_deadline() {
    let objects = replying(&[(SILENT, ""), (200, "")], Duration::from_secs(8));
    assert!(objects.put_if_absent("a", vec![0; 16 << 20].into()).unwrap());
}

#[test]
fn a_read_outlasts_a_silence_before_its_reply_and_one_within() {
    let listing = "<ListBucketResult></ListBucketResult>";
    let objects = replying(&[(SILENT, ""), (200, listing)], SHORT_DEADLINE);
    assert!(objects.list("a").unwrap().is_empty());
    let objects = replying(&[(SILENT, ""), (HALF, "abcd"), (206, "abcd")], SHORT_DEADLINE);
    assert_eq!(objects.get("a", 0..9).unwrap().unwrap(), "abcd");
}

#[test]
fn a_slow_reply_is_no_silence() {
    let objects = replying(&[(SLOW, "abcd"), (403, "")], SHORT_DEADLINE);
    assert_eq!(objects.get("a", 0..9).unwrap().unwrap(), "abcd");
}

#[test]
fn a_delete_needs_no_bulk_request() {
    replying(&[(200, "")], DEADLINE).delete("a").unwrap();
}

#[test]
fn a_bucket_with_object_lock_gets_checksums() {
    assert!(replying(&[(400, NEEDS_A_SUM)], DEADLINE).put_if_absent("a", "x".into()).unwrap());
}

#[test]
fn what_is_no_listing_is_not_an_empty_one() {
    for body in [
        "<Error><Code>InternalError</Code></Error>",
        "<html>Please sign in</html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
    ] {
        assert!(replying(&[(200, body)], DEADLINE).list("a").is_err(), "{body}");
    }
}

#[test]
fn only_the_buckets_own_word_shows_that_an_object_is_missing() {
    for body in ["<Error><Code>NoSuchBucket</Code></Error>", "404 page not found"] {
        assert!(replying(&[(404, body)], DEADLINE).get("a", 0..1).is_err(), "{body}");
    }
}

#[test]
fn an_error_names_its_cause_and_not_the_token() {
    let body = format!(
        "<Error><Code>ExpiredToken</Code><Message>{TOKEN}</Message><Token-0>{TOKEN}</Token-0></Error>"
    );
    let error = replying(&[(400, &body)], DEADLINE).get("a", 0..1).unwrap_err().to_string();
    assert!(error.contains("ExpiredToken") && !error.contains(TOKEN), "{error}");
}

#[test]
fn an_odd_name_spoils_no_listing() {
    let rows = ["a//", "a/&#x1;/", "a/../", "a/b/"]
        .map(|it| format!("<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>"));
    let body = format!("<ListBucketResult>{}</ListBucketResult>", rows.concat());
    assert_eq!(replying(&[(200, &body)], DEADLINE).folders("a").unwrap(), ["b"]);

    let dir = tempfile::tempdir().unwrap();
    for name in [&b"r\xe9sum\xe9"[..], b"b"] {
        fs::create_dir(dir.path().join(OsStr::from_bytes(name))).unwrap();
    }
    assert_eq!(folder(dir.path(), DEADLINE).unwrap().folders("").unwrap(), ["b"]);
}

#[test]
fn a_file_that_cannot_be_looked_at_is_listed_and_no_name_leads_out_of_a_folder() {
    let dir = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("loop", dir.path().join("loop")).unwrap();
    let objects = folder(dir.path(), DEADLINE).unwrap();
    assert_eq!(objects.list("").unwrap(), ["loop"]);
    assert!(objects.get("loop", 0..1).is_err());

    objects.replace("inner/a", "x".into()).and(objects.replace("beside", "x".into())).unwrap();
    let inner = folder(&dir.path().join("inner"), DEADLINE).unwrap();
    for name in ["../beside", dir.path().join("beside").to_str().unwrap()] {
        assert!(inner.get(name, 0..1).is_err(), "{name}");
    }
}
