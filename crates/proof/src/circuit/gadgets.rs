//! Poseidon, bit decomposition, bit selection and Merkle paths as constraints.

use std::array::from_fn;
use std::sync::LazyLock;

use blstrs::Scalar;
use ff::Field;
use shardnote_protocol::poseidon::{
    Domain, OUTPUT_INDEX, SBOX_COUNT, State, WIDTH, permute_with_sbox,
};
use shardnote_protocol::tree::ARITY;

use super::Rule;
use super::r1cs::{Builder, Expression};

/// The linear layers of the permutation. Row `i` is the input of S-box `i`, and the last row is
/// the hash output. A row is affine in the *sources*: the initial state, then the S-box outputs.
static LINEAR_LAYERS: LazyLock<Vec<AffineRow>> = LazyLock::new(derive_linear_layers);

struct AffineRow {
    constant: Scalar,
    /// (source index, nonzero coefficient)
    coefficients: Vec<(usize, Scalar)>,
}

/// Reads the coefficients off the native permutation, by setting one source at a time to 1.
fn derive_linear_layers() -> Vec<AffineRow> {
    let probe = |unit_source: Option<usize>| {
        let get_source = |index| Scalar::from(u64::from(unit_source == Some(index)));
        let mut rows = Vec::with_capacity(SBOX_COUNT + 1);
        let state = permute_with_sbox(from_fn(get_source), |input| {
            rows.push(input);
            get_source(WIDTH + rows.len() - 1)
        });
        rows.push(state[OUTPUT_INDEX]);
        rows
    };
    let probes: Vec<_> = (0..WIDTH + SBOX_COUNT).map(Some).map(probe).collect();
    let build_row = |(row, constant): (usize, Scalar)| AffineRow {
        constant,
        coefficients: (probes.iter().map(|probe| probe[row] - constant))
            .enumerate()
            .filter(|(_, coefficient)| !coefficient.is_zero_vartime())
            .collect(),
    };
    probe(None).into_iter().enumerate().map(build_row).collect()
}

impl AffineRow {
    fn apply(&self, sources: &[Expression]) -> Expression {
        self.coefficients.iter().fold(
            Expression::from_constant(self.constant),
            |sum, (source, coefficient)| sum + &(&sources[*source] * *coefficient),
        )
    }
}

/// An unsigned integer whose bits are constrained to 0 or 1.
pub(super) struct Integer {
    pub(super) value: Expression,
    /// Least significant first.
    pub(super) bits: Vec<Expression>,
}

impl Builder {
    /// Computes `poseidon::hash` with 3 constraints for each S-box whose input is not constant.
    pub(super) fn hash<const N: usize>(
        &mut self,
        domain: Domain,
        inputs: [&Expression; N],
    ) -> Expression {
        let mut sources = Vec::with_capacity(WIDTH + SBOX_COUNT);
        sources.push(Expression::from_constant(domain.to_tag()));
        sources.extend(inputs.into_iter().cloned());
        sources.resize(WIDTH, Expression::zero());
        let state: State = from_fn(|index| sources[index].value);

        permute_with_sbox(state, |value| {
            let sbox_index = sources.len() - WIDTH;
            let output = if sbox_index < WIDTH && sources[sbox_index].is_constant() {
                Expression::from_constant(value.square().square() * value)
            } else {
                // These combinations have up to 66 terms, and only the setup reads them.
                let terms = match self.constraints {
                    Some(_) => LINEAR_LAYERS[sbox_index].apply(&sources).terms,
                    None => Vec::new(),
                };
                let input = Expression { value, terms };
                let square = self.multiply(Rule::Hash, &input, &input);
                let fourth_power = self.multiply(Rule::Hash, &square, &square);
                self.multiply(Rule::Hash, &fourth_power, &input)
            };
            let value = output.value;
            sources.push(output);
            value
        });
        LINEAR_LAYERS[SBOX_COUNT].apply(&sources)
    }

    /// Allocates an integer below `2^bits.len()`; `rule` labels the boolean constraints.
    pub(super) fn allocate_integer(&mut self, rule: Rule, bits: &[Scalar]) -> Integer {
        let mut integer = Integer {
            value: Expression::zero(),
            bits: Vec::with_capacity(bits.len()),
        };
        let mut weight = Scalar::ONE;
        for bit in bits {
            let bit = self.allocate(*bit);
            self.enforce_zero_product(rule, &bit, &bit.negate_boolean());
            integer.value = integer.value + &(&bit * weight);
            integer.bits.push(bit);
            weight = weight.double();
        }
        integer
    }

    /// Returns bit number `index` of `integer`, which must have `2^index.bits.len()` bits.
    pub(super) fn select_bit(&mut self, integer: &Integer, index: &Integer) -> Expression {
        assert_eq!(integer.bits.len(), 1 << index.bits.len());
        let mut candidates = integer.bits.clone();
        for selector in &index.bits {
            let (pairs, _) = candidates.as_chunks();
            candidates = pairs
                .iter()
                .map(|[even, odd]| self.multiply(Rule::MaskLookup, &(odd - even), selector) + even)
                .collect();
        }
        candidates.remove(0)
    }

    /// Returns the root above `node`. `groups` holds all children of each ancestor, and
    /// `prod(child - node) = 0` places the node among them without a position selector.
    pub(super) fn compute_merkle_root(
        &mut self,
        domain: Domain,
        mut node: Expression,
        groups: &[[Scalar; ARITY]],
    ) -> Expression {
        for group in groups {
            let children = group.map(|child| self.allocate(child));
            let [first, second, third, fourth] = children.each_ref().map(|child| child - &node);
            let left = self.multiply(Rule::MerklePath, &first, &second);
            let right = self.multiply(Rule::MerklePath, &third, &fourth);
            self.enforce_zero_product(Rule::MerklePath, &left, &right);
            node = self.hash(domain, children.each_ref());
        }
        node
    }
}
