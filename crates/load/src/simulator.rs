//! The Groth16 zero-knowledge simulator, which forges proofs from the setup trapdoor.
//!
//! Its proofs have the distribution of real ones and cost a verifier the same work. It proves
//! false statements too, so only a benchmark network may use its keys (rule GEN-2).

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use blstrs::{G1Affine, G2Affine, Scalar};
use ff::Field;
use rand::CryptoRng;
use shardnote_proof::{
    Proof, ProvingKey,
    circuit::get_public_input_count,
    curve::{FixedBaseTable, Point},
    setup::{Trapdoor, generate_keys_with_trapdoor},
};
use shardnote_protocol::{
    encoding::{decode, encode},
    field::FieldElement,
    transaction::{ProofBytes, Shape},
    witness::PublicInputs,
};

/// For each shape: `alpha_beta`, `delta_inverse` and `input_coefficients`.
type TrapdoorFile = [(FieldElement, FieldElement, Vec<FieldElement>); 3];

/// Holds the trapdoors of all shapes and 24 MB of tables. Threads can share it.
pub struct Simulator {
    trapdoors: [Trapdoor; 3],
    g1: FixedBaseTable<G1Affine>,
    g2: FixedBaseTable<G2Affine>,
}

impl Simulator {
    /// Runs a setup and keeps its trapdoor. The keys are in the order of [`Shape::ALL`].
    pub fn generate(rng: &mut impl CryptoRng) -> (Self, [ProvingKey; 3]) {
        let (keys, trapdoors) = generate_keys_with_trapdoor(rng);
        (Self::new(trapdoors), keys)
    }

    /// Writes the trapdoor to a file that only its owner can read.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let contents: TrapdoorFile = self.trapdoors.each_ref().map(|trapdoor| {
            let coefficients = trapdoor.input_coefficients.iter().copied();
            (
                FieldElement(trapdoor.alpha_beta),
                FieldElement(trapdoor.delta_inverse),
                coefficients.map(FieldElement).collect(),
            )
        });
        let mut options = fs::File::options();
        let options = options.write(true).create(true).truncate(true).mode(0o600);
        options.open(path)?.write_all(&encode(&contents))
    }

    /// Reads a file that [`Self::save`] wrote.
    pub fn load(path: &Path) -> io::Result<Self> {
        let reject = |cause: String| {
            let message = format!("{} is not a trapdoor file: {cause}", path.display());
            io::Error::new(io::ErrorKind::InvalidData, message)
        };
        let contents: TrapdoorFile =
            decode(&fs::read(path)?).map_err(|error| reject(error.to_string()))?;
        let trapdoors = contents.map(|(alpha_beta, delta_inverse, coefficients)| Trapdoor {
            alpha_beta: alpha_beta.0,
            delta_inverse: delta_inverse.0,
            input_coefficients: coefficients.iter().map(|element| element.0).collect(),
        });
        for (shape, trapdoor) in Shape::ALL.into_iter().zip(&trapdoors) {
            if trapdoor.input_coefficients.len() != 1 + get_public_input_count(shape) {
                return Err(reject(format!("wrong input count for shape={shape}")));
            }
        }
        Ok(Self::new(trapdoors))
    }

    /// Draws `a` and `b`, and solves `a * b = alpha * beta + inputs + c * delta` for `c`.
    ///
    /// Panics if `public_inputs` does not have the counts of `shape`.
    pub fn prove(
        &self,
        shape: Shape,
        public_inputs: &PublicInputs,
        rng: &mut impl CryptoRng,
    ) -> ProofBytes {
        let trapdoor = &self.trapdoors[shape as usize];
        let inputs = public_inputs.to_scalars();
        assert_eq!(inputs.len(), get_public_input_count(shape), "shape={shape}");
        let input_sum: Scalar = ([Scalar::ONE].iter().chain(&inputs))
            .zip(&trapdoor.input_coefficients)
            .map(|(input, coefficient)| input * coefficient)
            .sum();
        let (a, b) = (Scalar::random(rng), Scalar::random(rng));
        let c = (a * b - trapdoor.alpha_beta - input_sum) * trapdoor.delta_inverse;
        let g1_points = G1Affine::normalize_batch(&[self.g1.multiply(&a), self.g1.multiply(&c)]);
        let proof = Proof {
            a: g1_points[0],
            b: self.g2.multiply(&b).into(),
            c: g1_points[1],
        };
        proof.to_bytes()
    }

    fn new(trapdoors: [Trapdoor; 3]) -> Self {
        let (g1, g2) = rayon::join(FixedBaseTable::generate, FixedBaseTable::generate);
        Self { trapdoors, g1, g2 }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;
    use shardnote_proof::{Verifier, VerifyError, testing::generate_transaction};
    use shardnote_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn real_verifier_accepts_simulated_and_real_proofs_together() {
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        let (simulator, keys) = Simulator::generate(rng);
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("trapdoor");
        simulator.save(&path).unwrap();
        let simulator = Simulator::load(&path).unwrap();
        let network = TestNetwork::with_parameters(1, 2, 1, |parameters| {
            parameters.circuits = keys.each_ref().map(ProvingKey::to_circuit_keys);
        });

        let [pay, payout, mut sweep] = Shape::ALL.map(|shape| {
            let unproven = generate_transaction(&network, shape, rng);
            let proof = simulator.prove(shape, &unproven.witness.public_inputs, rng);
            unproven.finish(proof)
        });
        let unproven = generate_transaction(&network, Shape::Pay, rng);
        let proof = keys[0].prove(&unproven.witness, rng).unwrap();
        let real = unproven.finish(proof);

        let verifier = Verifier::new(&network.genesis).unwrap();
        let results = verifier.verify_transactions(&[&pay, &real, &payout, &sweep]);
        assert_eq!(results, vec![Ok(()); 4]);
        sweep.effects.anchor_height += 1;
        let results = verifier.verify_transactions(&[&pay, &sweep]);
        assert_eq!(results, [Ok(()), Err(VerifyError::InvalidProof)]);
    }

    #[test]
    fn load_rejects_file_without_coefficients() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(file.path(), encode(&TrapdoorFile::default())).unwrap();
        let error = Simulator::load(file.path()).err().unwrap();
        assert!(
            error
                .to_string()
                .contains("wrong input count for shape=pay")
        );
    }
}
