//! The addresses at which nodes can dial each other. Nodes and all commands use these parsers.

use commonware_utils::Hostname;
use std::{
    net::{IpAddr, SocketAddr},
    num::NonZeroU16,
    str::FromStr,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeerAddressError {
    #[error("host={host:?} is not a host name or an IP address: {cause}")]
    InvalidHost { host: String, cause: String },
    #[error(
        "peer_address={peer_address:?} is not host:port or [IPv6]:port with a port from 1 to 65535"
    )]
    InvalidForm { peer_address: String },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Host {
    Address(IpAddr),
    /// Without the final dot of an absolute name.
    Name(Hostname),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerAddress {
    pub host: Host,
    pub port: u16,
}

impl FromStr for Host {
    type Err = PeerAddressError;

    fn from_str(host: &str) -> Result<Self, PeerAddressError> {
        if let Ok(address) = host.parse() {
            return Ok(Self::Address(address));
        }
        let create_error = |cause: String| PeerAddressError::InvalidHost {
            host: host.to_owned(),
            cause,
        };
        let name = host.strip_suffix('.').unwrap_or(host);
        let name = Hostname::new(name).map_err(|error| create_error(error.to_string()))?;
        // A resolver would read `10.1.2` as the address 10.1.0.2.
        if host
            .bytes()
            .all(|byte| byte.is_ascii_digit() || byte == b'.')
        {
            return Err(create_error(
                "an IPv4 address has four numbers from 0 to 255".to_owned(),
            ));
        }
        Ok(Self::Name(name))
    }
}

impl FromStr for PeerAddress {
    type Err = PeerAddressError;

    fn from_str(text: &str) -> Result<Self, PeerAddressError> {
        let create_error = || PeerAddressError::InvalidForm {
            peer_address: text.to_owned(),
        };
        let (host, port) = text.rsplit_once(':').ok_or_else(create_error)?;
        let port = port
            .parse::<NonZeroU16>()
            .map_err(|_| create_error())?
            .get();
        let host = match text.parse::<SocketAddr>() {
            Ok(address) => Host::Address(address.ip()),
            Err(_) if host.contains(':') => return Err(create_error()),
            Err(_) => host.parse()?,
        };
        Ok(Self { host, port })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_addresses_that_a_node_can_dial() {
        let long_label = format!("{}.example:1", "a".repeat(64));
        let rows = [
            ("east-1.example:7100", Some("east-1.example")),
            ("east-1.example.:7100", Some("east-1.example")),
            ("192.0.2.1:7100", Some("192.0.2.1")),
            ("[2001:db8::1]:7100", Some("2001:db8::1")),
            ("2001:db8::1:7100", None),
            ("192.0.2:7100", None),
            ("192.0.2.256:7100", None),
            ("east-1.example", None),
            ("east-1.example:0", None),
            ("east-1.example:65536", None),
            ("east..example:7100", None),
            ("east.example..:7100", None),
            ("-east.example:7100", None),
            ("east_1.example:7100", None),
            ("http://east.example:7100", None),
            (":7100", None),
            (&long_label, None),
        ];
        for (text, host) in rows {
            let expected = host.map(|host| PeerAddress {
                host: host.parse().unwrap(),
                port: 7100,
            });
            assert_eq!(text.parse().ok(), expected, "text={text:?}");
        }
    }
}
