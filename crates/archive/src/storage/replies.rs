//! Looks at a bucket's replies before the library does. That would take any 404 for a missing object and any
//! XML for a listing, fail a listing for one odd name, and print an error's body with the token that it echoes.

use std::pin::Pin;

use http::{Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::path::Path;

#[derive(Debug)]
pub struct Checking;

#[derive(Debug)]
struct Checked(HttpClient);

#[derive(Debug, thiserror::Error)]
#[error("{text}")]
pub struct Refusal {
    text: String,
    pub may_pass: bool,
}

impl HttpConnector for Checking {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checked(ReqwestConnector::default().connect(options)?)))
    }
}

impl HttpService for Checked {
    fn call<'own: 'call, 'call>(
        &'own self,
        request: HttpRequest,
    ) -> Pin<Box<dyn Future<Output = Result<HttpResponse, HttpError>> + Send + 'call>> {
        let is_listing = request.uri().query().is_some_and(|it| it.contains("list-type="));
        let token = request.headers().get("x-amz-security-token").cloned();
        let is_get = request.method() == Method::GET;
        Box::pin(async move {
            let (head, body) = self.0.execute(request).await?.into_parts();
            if head.status.is_success() && !is_listing {
                return Ok(HttpResponse::from_parts(head, body));
            }
            let body = String::from_utf8_lossy(&body.bytes().await?).into_owned();
            let is_of_the_object = !is_get || element(&body, "Code") == Some("NoSuchKey");
            let body = match head.status {
                status if status.is_success() && is_whole_page(&body) => without_odd_names(&body),
                StatusCode::NOT_FOUND if is_of_the_object => String::new(),
                StatusCode::PRECONDITION_FAILED | StatusCode::NOT_MODIFIED => String::new(),
                status => {
                    let token = token.iter().flat_map(|it| it.to_str());
                    let body = token.fold(body, |body, it| body.replace(it, "..."));
                    return Err(HttpError::new(HttpErrorKind::Unknown, refusal(status, &body)));
                }
            };
            Ok(HttpResponse::from_parts(head, body.into()))
        })
    }
}

fn refusal(status: StatusCode, body: &str) -> Refusal {
    let words = ["Code", "Message"].into_iter().filter_map(|it| element(body, it));
    let text = words.fold(format!("the answer is {status}"), |all, it| format!("{all}: {it:.200}"));
    let may_pass = matches!(status.as_u16(), 200..300 | 408 | 409 | 429 | 500 | 502..)
        || element(body, "Code") == Some("RequestTimeout");
    Refusal { text: text + if status.is_success() { ", with no listing" } else { "" }, may_pass }
}

/// The text of the first one with that name.
fn element<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    Some(xml.split_once(&format!("<{name}>"))?.1.split_once('<')?.0)
}

fn is_whole_page(xml: &str) -> bool {
    xml.contains("</ListBucketResult>")
        && (element(xml, "IsTruncated") != Some("true")
            || element(xml, "NextContinuationToken").is_some_and(|it| !it.is_empty()))
}

/// No object or folder of ours has a name that XML would escape, or that the library refuses.
fn without_odd_names(xml: &str) -> String {
    let is_odd = |name: &str| {
        !Path::parse(name).is_ok_and(|it| it.filename().is_some_and(|it| !it.contains('&')))
    };
    let rows = [("Contents", "Key"), ("CommonPrefixes", "Prefix")];
    rows.into_iter().fold(xml.into(), |xml: String, (row, name)| {
        let (start, end) = (format!("<{row}>"), format!("</{row}>"));
        let kept = xml.split_inclusive(&end).map(|piece| match piece.split_once(&start) {
            Some((before, row)) if element(row, name).is_some_and(is_odd) => before,
            _ => piece,
        });
        kept.collect()
    })
}
