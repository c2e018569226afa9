//! Rule CONFIG-3: learns configurations from an untrusted source.

use super::{Configuration, ConfigurationError};
use crate::{digest::Digest, genesis::Genesis, header::ConfigurationStamp};

/// Collects the configurations up to that of a certified stamp. It goes from the newest to the oldest,
/// so each one is authenticated when it arrives, and any source can supply the next.
pub struct ConfigurationDownload<'a> {
    genesis: &'a Genesis,
    /// Of the configuration to fetch next.
    number: u64,
    digest: Digest,
    /// The newest first.
    fetched: Vec<Configuration>,
}

impl<'a> ConfigurationDownload<'a> {
    /// `stamp` must be from a header whose certificate is verified.
    pub fn new(genesis: &'a Genesis, stamp: &ConfigurationStamp) -> Self {
        Self {
            genesis,
            number: stamp.number,
            digest: stamp.digest,
            fetched: Vec::new(),
        }
    }

    /// Returns the number of the configuration to fetch. If none is missing, the genesis adopts the
    /// fetched ones, and the result is `None`.
    pub fn advance(&mut self) -> Result<Option<u64>, ConfigurationError> {
        let number = self.number;
        match self.genesis.get_stamp(number) {
            Err(_) => Ok(Some(number)),
            Ok(known) if known.digest != self.digest => {
                Err(ConfigurationError::Conflict { number })
            }
            Ok(_) => (self
                .genesis
                .restore_configurations(self.fetched.iter().rev()))
            .map(|()| None),
        }
    }

    /// Takes the configuration that [`Self::advance`] has named. A failure changes nothing.
    pub fn add_configuration(
        &mut self,
        configuration: Configuration,
    ) -> Result<(), ConfigurationError> {
        let number = self.number;
        if number == 0 || configuration.compute_digest() != self.digest {
            return Err(ConfigurationError::Conflict { number });
        }
        (self.number, self.digest) = (number - 1, configuration.previous_digest);
        self.fetched.push(configuration);
        Ok(())
    }
}
