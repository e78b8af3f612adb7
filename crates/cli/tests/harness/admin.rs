//! Requests to a node's admin port, for what no command shows.

use forewarn_admin::{Error, Request};
use forewarn_config::OperatorFolder;
use forewarn_peers::{Operator, Roots};
use serde::de::DeserializeOwned;

use super::Devnet;

pub fn ask<T: DeserializeOwned>(devnet: &Devnet, id: u8, request: &Request) -> Option<T> {
    try_ask(devnet, id, request).ok()
}

pub fn try_ask<T: DeserializeOwned>(
    devnet: &Devnet,
    id: u8,
    request: &Request,
) -> Result<T, Error> {
    let folder = OperatorFolder::new(devnet.dir());
    let operator = Operator::load(&folder.keys(), &Roots::load(&folder.keys()).unwrap()).unwrap();
    let host =
        folder.load_roster().unwrap().nodes.into_iter().find(|it| it.id == u16::from(id)).unwrap();
    forewarn_admin::ask(&operator, host.id, &host.admin, request).map(|it| it.0)
}
