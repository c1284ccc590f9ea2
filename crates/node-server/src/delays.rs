//! Evidence that a client's request has been held up, in the network or in its socket (journal/1350).

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::os::fd::BorrowedFd;

use cluster::MonoTime;
use mio::Token;
use runtime::client_path::{self, FIRST_LOOK_DELAY, PacketCounts, PathStage};

/// The next look at one client's connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Look {
    due_at: MonoTime,
    pub token: Token,
    stage: PathStage,
}

/// What a look has found that the node must know.
#[derive(Debug, PartialEq, Eq)]
pub enum PathNews {
    /// A request that the path has held up may arrive until then.
    BrokenUntil(MonoTime),
    Mended,
}

/// Watches the paths to all clients.
#[derive(Default)]
pub struct PathWatch {
    looks: BinaryHeap<Reverse<Look>>,
}

impl PathWatch {
    pub fn add(&mut self, token: Token, now: MonoTime) {
        self.looks.push(Reverse(Look {
            due_at: now + FIRST_LOOK_DELAY,
            token,
            stage: PathStage::New,
        }));
    }

    /// Takes a look that is due. Its connection is watched no further unless it is passed to [`Self::look`].
    #[inline]
    pub fn next_due(&mut self, now: MonoTime) -> Option<Look> {
        let Reverse(look) = *self.looks.peek().filter(|it| it.0.due_at <= now)?;
        self.looks.pop();
        Some(look)
    }

    pub fn look(
        &mut self,
        look: Look,
        socket: BorrowedFd<'_>,
        packets: &mut PacketCounts,
        now: MonoTime,
    ) -> Option<PathNews> {
        let report = client_path::look(socket, look.stage == PathStage::New).ok()?;
        let stage = look.stage.after(&report, *packets);
        let news = match report.suspect_for {
            Some(span) => Some(PathNews::BrokenUntil(now + span)),
            None => (look.stage.is_in_doubt() && !stage.is_in_doubt()).then_some(PathNews::Mended),
        };
        self.looks.push(Reverse(Look { due_at: now + report.next_look_in, stage, ..look }));
        *packets = report.packets;
        news
    }

    pub fn shrink(&mut self) {
        self.looks.shrink_to(2 * self.looks.len());
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;
    use std::time::Duration;

    use socket2::SockRef;

    use super::*;

    #[test]
    fn copies_of_one_request_show_a_delay_and_as_many_requests_do_not() -> std::io::Result<()> {
        for requests in [1, 3] {
            let listener = TcpListener::bind("127.0.0.1:0")?;
            let mut client = TcpStream::connect(listener.local_addr()?)?;
            let (server, _) = listener.accept()?;
            client.set_nodelay(true)?;
            let packets = client_path::look(server.as_fd(), false)?.packets;
            let lose_all = socket2::SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
            SockRef::from(&client).attach_filter(&[lose_all])?;
            (0..requests).try_for_each(|_| std::io::Write::write_all(&mut client, b"PING\r\n"))?;
            let info = loop {
                let info = runtime::tcp_info::tcp_info(&server)?;
                if info.tcpi_data_segs_in >= 3 {
                    break info;
                }
                std::thread::sleep(Duration::from_millis(10));
            };
            let is_held_up = packets.has_repeated_input(server.as_fd(), &info);
            assert_eq!(is_held_up, requests == 1);
        }
        Ok(())
    }

    #[test]
    fn only_a_close_in_a_packet_of_its_own_shows_that_the_path_works() -> std::io::Result<()> {
        for is_in_one_packet in [false, true] {
            let listener = TcpListener::bind("127.0.0.1:0")?;
            let mut client = TcpStream::connect(listener.local_addr()?)?;
            let (mut server, _) = listener.accept()?;
            client.set_nodelay(true)?;
            SockRef::from(&client).set_tcp_cork(is_in_one_packet)?;
            SockRef::from(&server).set_tcp_quickack(false)?;
            let packets = client_path::look(server.as_fd(), false)?.packets;
            let sent_before = runtime::tcp_info::tcp_info(&server)?.tcpi_segs_out;
            std::io::Write::write_all(&mut client, b"PING\r\n")?;
            drop(client);
            std::io::Read::read_to_end(&mut server, &mut Vec::new())?;
            let info = runtime::tcp_info::tcp_info(&server)?;
            // If this test has stalled, TCP has sent its acknowledgement.
            let was_asked = info.tcpi_segs_out != sent_before;
            assert_eq!(packets.has_closed_unasked(&info), !is_in_one_packet && !was_asked);
        }
        Ok(())
    }

    #[test]
    fn no_close_shows_that_the_path_works_before_the_first_look() -> std::io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let mut client = TcpStream::connect(listener.local_addr()?)?;
        std::io::Write::write_all(&mut client, b"PING\r\n")?;
        drop(client);
        let (mut server, _) = listener.accept()?;
        std::io::Read::read_to_end(&mut server, &mut Vec::new())?;
        let info = runtime::tcp_info::tcp_info(&server)?;
        assert!(!PacketCounts::default().has_closed_unasked(&info));
        Ok(())
    }

    #[test]
    fn a_broken_path_has_mended_once_it_has_brought_input() -> std::io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let mut client = TcpStream::connect(listener.local_addr()?)?;
        let (server, _) = listener.accept()?;
        let (mut paths, mut packets) = (PathWatch::default(), PacketCounts::default());
        let look = Look { due_at: MonoTime(0), token: Token(0), stage: PathStage::Suspect };
        assert_eq!(paths.look(look, server.as_fd(), &mut packets, MonoTime(0)), None);
        std::io::Write::write_all(&mut client, b"PING\r\n")?;
        server.peek(&mut [0])?;
        let news = paths.look(look, server.as_fd(), &mut packets, MonoTime(0));
        assert_eq!(news, Some(PathNews::Mended));
        Ok(())
    }

    #[test]
    fn a_client_in_a_crowd_is_tested_every_second_and_outlasts_a_long_outage() -> std::io::Result<()>
    {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let stream = TcpStream::connect(listener.local_addr()?)?;
        let (mut paths, now) = (PathWatch::default(), MonoTime::default() + FIRST_LOOK_DELAY);
        (0..10_000).for_each(|number| paths.add(Token(number), MonoTime::default()));
        let look = paths.next_due(now).unwrap();
        assert_eq!(paths.look(look, stream.as_fd(), &mut PacketCounts::default(), now), None);

        let socket = SockRef::from(&stream);
        assert_eq!(socket.tcp_keepalive_time()?, Duration::from_secs(1));
        assert!(socket.tcp_user_timeout()? > Some(Duration::from_secs(600)));
        Ok(())
    }
}
