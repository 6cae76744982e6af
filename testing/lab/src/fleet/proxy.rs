//! Cuts between peers, without root: a TCP proxy stands before each node's peer port.
//!
//! A cut looks as lost packets do. No byte, close or reset crosses it and neither end is told;
//! if both ends are patient, what they sent arrives late, when the cut heals.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

const BUFFER_BYTES: usize = 32 * 1024;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cut {
    AllOf(IpAddr),
    Between(IpAddr, IpAddr),
}

impl Cut {
    fn severs(self, ends: [IpAddr; 2]) -> bool {
        match self {
            Self::AllOf(node) => ends.contains(&node),
            Self::Between(a, b) => ends.contains(&a) && ends.contains(&b),
        }
    }
}

/// The links between all nodes.
#[derive(Clone, Default)]
pub struct Links {
    cuts: watch::Sender<Vec<Cut>>,
}

impl Links {
    pub fn set_cuts(&self, cuts: Vec<Cut>) {
        self.cuts.send_replace(cuts);
    }

    /// Accepts connections until the handle is dropped; after that they are refused, as a dead
    /// node's are.
    pub fn proxy(&self, listener: TcpListener, node: SocketAddr) -> AbortOnDropHandle<()> {
        let links = self.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((caller, from)) => {
                        let link =
                            Link { cuts: links.cuts.subscribe(), ends: [from.ip(), node.ip()] };
                        tokio::spawn(link.carry(caller, node));
                    }
                    Err(error) => {
                        eprintln!("the proxy for {node} cannot accept a connection: {error}");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        }))
    }
}

#[derive(Clone)]
struct Link {
    cuts: watch::Receiver<Vec<Cut>>,
    ends: [IpAddr; 2],
}

impl Link {
    async fn carry(mut self, mut caller: TcpStream, node: SocketAddr) -> io::Result<()> {
        self.whole().await?;
        let mut node = TcpStream::connect(node).await?;
        caller.set_nodelay(true)?;
        node.set_nodelay(true)?;
        let (from_caller, to_caller) = caller.split();
        let (from_node, to_node) = node.split();
        let pumped = tokio::try_join!(
            self.clone().pump(from_caller, to_node),
            self.clone().pump(from_node, to_caller)
        );
        // Returning closes both sockets, which is news too.
        self.whole().await?;
        pumped.map(drop)
    }

    async fn pump(mut self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let read = from.read(&mut buffer).await?;
            self.whole().await?;
            if read == 0 {
                return to.shutdown().await;
            }
            to.write_all(&buffer[..read]).await?;
        }
    }

    async fn whole(&mut self) -> io::Result<()> {
        let ends = self.ends;
        let is_whole = |cuts: &Vec<Cut>| !cuts.iter().any(|cut| cut.severs(ends));
        self.cuts.wait_for(is_whole).await.map(drop).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    fn ip(last: u8) -> IpAddr {
        [127, 0, 0, last].into()
    }

    async fn dial(from: IpAddr, to: SocketAddr) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((from, 0).into()).unwrap();
        socket.connect(to).await.unwrap()
    }

    #[tokio::test]
    async fn a_cut_link_is_silent_until_it_heals_and_spares_other_links() {
        let node = TcpListener::bind((ip(2), 0)).await.unwrap();
        let front = TcpListener::bind((ip(2), 0)).await.unwrap();
        let address = front.local_addr().unwrap();
        let links = Links::default();
        let _proxy = links.proxy(front, node.local_addr().unwrap());
        let mut severed = dial(ip(3), address).await;
        let (mut from_severed, _) = node.accept().await.unwrap();
        let mut spared = dial(ip(4), address).await;
        let (mut from_spared, _) = node.accept().await.unwrap();

        links.set_cuts(vec![Cut::Between(ip(2), ip(3))]);
        severed.write_u8(1).await.unwrap();
        drop(severed);
        for byte in 0..100 {
            spared.write_u8(byte).await.unwrap();
            assert_eq!(from_spared.read_u8().await.unwrap(), byte);
        }
        assert_eq!(from_severed.try_read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);

        links.set_cuts(Vec::new());
        let mut late = Vec::new();
        from_severed.read_to_end(&mut late).await.unwrap();
        assert_eq!(late, [1]);
    }
}
