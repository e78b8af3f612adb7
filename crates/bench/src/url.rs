//! A node's URL, with the client's key taken out of it. Nothing here shows the key, errors included.

use std::fmt;
use std::str::FromStr;

use anyhow::{Result, bail, ensure};

/// Gives the key for a URL that has none. Other users of a machine can read a command's arguments.
const KEY_VARIABLE: &str = "FOREWARN_CLIENT_KEY";
const KEY_PREFIX: &str = "fwk_";

#[derive(Clone, PartialEq, Eq)]
pub struct Url {
    pub is_tls: bool,
    /// With its port, if it has one.
    pub host: String,
    pub path: String,
    /// The value of that header.
    pub authorization: Option<String>,
}

impl FromStr for Url {
    type Err = anyhow::Error;

    /// `[http[s]://][USER:KEY@]HOST[:PORT][/KEY]`, or with any other path.
    fn from_str(text: &str) -> Result<Self> {
        let (scheme, rest) = text.trim().split_once("://").unwrap_or(("http", text.trim()));
        let is_tls = match &*scheme.to_ascii_lowercase() {
            "http" => false,
            "https" => true,
            _ => bail!("the URL must begin with http:// or https://"),
        };
        let (authority, path) = rest.split_once('/').unwrap_or((rest, ""));
        let (user, host) = authority.rsplit_once('@').unwrap_or(("", authority));
        ensure!(!host.is_empty() && !host.contains(KEY_PREFIX), "the URL names no host");
        let (key, path) = match user.split_once(':').map_or(user, |it| it.1) {
            _ if path.starts_with(KEY_PREFIX) => (path.trim_end_matches('/').into(), ""),
            "" => (std::env::var(KEY_VARIABLE).unwrap_or_default(), path),
            password => (password.into(), path),
        };
        let key = key.trim();
        ensure!(!path.contains(KEY_PREFIX), "a key must be the whole of the URL's path");
        ensure!(key.bytes().all(|it| it.is_ascii_graphic()), "a client's key is one word of ASCII");
        let authorization = (!key.is_empty()).then(|| format!("Bearer {key}"));
        Ok(Self { is_tls, host: host.into(), path: format!("/{path}"), authorization })
    }
}

impl fmt::Display for Url {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "http{}://{}{}", if self.is_tls { "s" } else { "" }, self.host, self.path)
    }
}

impl fmt::Debug for Url {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}

#[test]
fn a_key_is_found_wherever_a_url_may_have_it_and_is_never_shown() {
    for text in
        ["https://n:1/fwk_7", " HTTPS://n:1/fwk_7/\n", "https://a:fwk_7@n:1", "https://fwk_7@n:1/"]
    {
        let url: Url = text.parse().unwrap();
        assert_eq!(format!("{url:?}"), "https://n:1/");
        assert_eq!(url.authorization.unwrap(), "Bearer fwk_7");
    }
    for text in ["ws://n/fwk_7", "fwk_7", "http://n//fwk_7", "http://n/fwk_7\r\nx: y"] {
        assert!(!text.parse::<Url>().unwrap_err().to_string().contains("fwk_7"));
    }
}
