//! A run's own part of the loopback network, so that runs can share a machine.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, Result};

// All below the ephemeral range, so that no outgoing connection takes one while its node is down.
const CLAIM_PORT: u16 = 17_400;
const BUCKET_PORT: u16 = 17_401;
const CLIENT_PORT: u16 = 17_402;
const PEER_PORT: u16 = 17_403;
const PROXY_PORT: u16 = 17_404;

/// One address has ports for 28,000 connections, open or lately closed, and is slow to dial long before that.
const BUCKET_DOORS: usize = 16;
const NODES_PER_BLOCK: usize = 250;

/// The addresses 127.x.0.0/16, ours for as long as we listen on one of them.
pub struct Network {
    x: u8,
    _claim: TcpListener,
}

/// Every node has an IP address of its own, which tells a proxy who is dialling.
#[derive(Clone, Copy, Debug)]
pub struct Addresses {
    pub client: SocketAddr,
    pub peer: SocketAddr,
    pub proxy: SocketAddr,
    pub bucket: SocketAddr,
}

impl Network {
    pub fn claim() -> Result<Self> {
        // Starting at random avoids the addresses of a run whose processes are still dying.
        let first = rand::random_range(1..=254);
        (first..=254)
            .chain(1..first)
            .find_map(|x| {
                let claim = TcpListener::bind((Ipv4Addr::new(127, x, 0, 1), CLAIM_PORT)).ok()?;
                Some(Self { x, _claim: claim })
            })
            .context("no loopback addresses are free")
    }

    pub fn bucket(&self) -> SocketAddr {
        ([127, self.x, 0, 1], BUCKET_PORT).into()
    }

    /// The bucket's further addresses, among which the nodes are spread.
    pub fn bucket_doors(&self) -> [SocketAddr; BUCKET_DOORS] {
        std::array::from_fn(|door| ([127, self.x, 0, 2 + door as u8], BUCKET_PORT).into())
    }

    pub fn node(&self, node: usize) -> Result<Addresses> {
        let block = u8::try_from(1 + node / NODES_PER_BLOCK).context("too many nodes")?;
        let ip = IpAddr::from([127, self.x, block, 1 + (node % NODES_PER_BLOCK) as u8]);
        let at = |port| SocketAddr::new(ip, port);
        Ok(Addresses {
            client: at(CLIENT_PORT),
            peer: at(PEER_PORT),
            proxy: at(PROXY_PORT),
            bucket: self.bucket_doors()[node % BUCKET_DOORS],
        })
    }
}
