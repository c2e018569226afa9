//! Orchard bundles of 2 actions. Their spends are dummies, which use the same circuit.

use anyhow::{Context, Result};
use orchard::{
    Anchor, Bundle,
    builder::{Builder, BundleType, UnauthorizedBundle},
    bundle::{Authorized, BatchValidator, BundleVersion},
    circuit::{OrchardCircuitVersion, ProvingKey, VerifyingKey},
    keys::{FullViewingKey, PreparedIncomingViewingKey, Scope, SpendingKey},
    note_encryption::{CompactAction, OrchardDomain},
    value::NoteValue,
};
use rand::RngExt;
use rayon::prelude::*;
use zcash_note_encryption::batch::try_compact_note_decryption;

use super::{SCAN_OUTPUT_COUNT, System, VERIFY_BATCH_SIZE};

const CIRCUIT_VERSION: OrchardCircuitVersion = OrchardCircuitVersion::FixedPostNu6_2;
const SIGHASH: [u8; 32] = [0; 32];

pub(super) struct OrchardSystem {
    proving_key: ProvingKey,
    verifying_key: VerifyingKey,
    bundles: Vec<Bundle<Authorized, i64>>,
    scanning_key: PreparedIncomingViewingKey,
    outputs: Vec<(OrchardDomain, CompactAction)>,
}

impl OrchardSystem {
    pub(super) fn new() -> Result<Self> {
        let key = generate_viewing_key();
        let bundles = (0..SCAN_OUTPUT_COUNT / 2)
            .into_par_iter()
            .map(|index| match index {
                0 => build_bundle(&key),
                _ => build_bundle(&generate_viewing_key()),
            })
            .collect::<Result<Vec<_>>>()?;
        let outputs = (bundles.iter().flat_map(Bundle::actions))
            .map(|action| (OrchardDomain::for_action(action), action.into()));
        Ok(Self {
            proving_key: ProvingKey::build(CIRCUIT_VERSION),
            verifying_key: VerifyingKey::build(CIRCUIT_VERSION),
            bundles: Vec::new(),
            scanning_key: PreparedIncomingViewingKey::new(&key.to_ivk(Scope::External)),
            outputs: outputs.collect(),
        })
    }
}

impl System for OrchardSystem {
    fn prove_transaction(&mut self) -> Result<()> {
        let bundle = build_bundle(&generate_viewing_key())?
            .create_proof(&self.proving_key, rand::rng())?
            .apply_signatures(rand::rng(), SIGHASH, &[])?;
        self.bundles.push(bundle);
        Ok(())
    }

    fn verify_batch(&self) -> bool {
        let mut validator = BatchValidator::new(&self.verifying_key);
        let mut batch = self.bundles.iter().cycle().take(VERIFY_BATCH_SIZE);
        batch.all(|bundle| validator.add_bundle(bundle, SIGHASH).is_ok())
            && validator.validate(rand::rng())
    }

    fn scan_outputs(&self) -> usize {
        let keys = std::slice::from_ref(&self.scanning_key);
        let notes = try_compact_note_decryption(keys, &self.outputs);
        notes.iter().flatten().count()
    }
}

fn generate_viewing_key() -> FullViewingKey {
    loop {
        if let Some(key) = SpendingKey::from_bytes(rand::rng().random()).into_option() {
            return FullViewingKey::from(&key);
        }
    }
}

/// The builder pads the one output to 2 actions.
fn build_bundle(payee: &FullViewingKey) -> Result<UnauthorizedBundle<i64>> {
    let version = BundleVersion::orchard_v2();
    let mut builder = Builder::new(
        BundleType::DEFAULT,
        version,
        version.default_flags(),
        Anchor::empty_tree(),
    )?;
    let address = payee.address_at(0_u32, Scope::External);
    builder.add_output(None, address, NoteValue::from_raw(1), [0; 512])?;
    let (bundle, _) = builder.build(rand::rng())?.context("the bundle is empty")?;
    Ok(bundle)
}
