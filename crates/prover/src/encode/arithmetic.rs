//! Sums and products, with the facts about their order that a SAT solver cannot find quickly from the bits.

use metaroute_policy::ComponentId;

use super::Encoder;
use crate::circuit::{Bit, Word};

/// The number of applications on the other route that one application is related to.
const MAX_RELATED_COUNT: usize = 4;

/// A function that never reverses the order of two weights, given its other operand.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Function {
    Sum,
    Product,
    Minimum,
    Maximum,
}

/// The applications on the first route, by component, function and operand.
pub(super) type Applications = foldhash::HashMap<(ComponentId, Function, Word), Vec<Application>>;

/// `output = function(input, operand)`.
pub(super) struct Application {
    input: Word,
    output: Word,
}

/// `result = floor(weight * factor / scale)`.
pub(super) struct Product {
    weight: Word,
    factor: Word,
    scale: u64,
    result: Word,
}

impl Encoder<'_> {
    pub(super) fn encode_sum(&mut self, id: ComponentId, weight: &[Bit], addend: &[Bit]) -> Word {
        let circuit = &mut self.circuit;
        let sum = circuit.add_words(weight, addend);
        let (decreases, increases) = (circuit.is_less(&sum, weight), circuit.is_less(weight, &sum));
        let is_positive = circuit.is_above(addend, 0);
        circuit.add_clause(&[!decreases]);
        circuit.require_equal(increases, is_positive);
        self.relate_applications(id, Function::Sum, weight, addend, sum)
    }

    /// Encodes [`Function::Minimum`] or [`Function::Maximum`].
    pub(super) fn encode_extremum(
        &mut self,
        id: ComponentId,
        function: Function,
        weight: &[Bit],
        bound: &[Bit],
    ) -> Word {
        let is_beyond = |encoder: &mut Self, left: &[Bit], right: &[Bit]| match function {
            Function::Minimum => encoder.circuit.is_less(left, right),
            _ => encoder.circuit.is_less(right, left),
        };
        let is_replaced = is_beyond(self, bound, weight);
        let result = self.circuit.select_word(is_replaced, bound, weight);
        let (advances, retreats) = (is_beyond(self, &result, weight), is_beyond(self, weight, &result));
        self.circuit.add_clause(&[!retreats]);
        self.circuit.require_equal(advances, is_replaced);
        self.relate_applications(id, function, weight, bound, result)
    }

    /// An abstraction of the product: it equals the weight if the factor is 1 or the weight is 0, and is otherwise smaller.
    pub(super) fn encode_product(&mut self, id: ComponentId, weight: &[Bit], factor: &[Bit], scale: u64) -> Word {
        let circuit = &mut self.circuit;
        let result = circuit.create_word(scale);
        let (decreases, increases) = (circuit.is_less(&result, weight), circuit.is_less(weight, &result));
        let reasons = [!circuit.is_above(factor, scale - 1), circuit.is_above(weight, 0)];
        let must_decrease = circuit.all(reasons);
        circuit.add_clause(&[!increases]);
        circuit.require_equal(decreases, must_decrease);
        self.abstract_products.push(Product {
            weight: weight.to_vec(),
            factor: factor.to_vec(),
            scale,
            result: result.clone(),
        });
        self.relate_applications(id, Function::Product, weight, factor, result)
    }

    /// Makes every product exact: `weight * factor = result * scale + remainder`.
    pub(super) fn refine_products(&mut self) -> bool {
        let (products, circuit) = (std::mem::take(&mut self.abstract_products), &mut self.circuit);
        for Product { weight, factor, scale, result } in &products {
            let product = circuit.multiply_words(weight, factor);
            let terms =
                [circuit.multiply_words(result, &circuit.build_constant(*scale)), circuit.create_word(scale - 1)];
            let sum = circuit.sum_words(&terms);
            let is_exact = circuit.is_equal(&product, &sum);
            circuit.add_clause(&[is_exact]);
        }
        !products.is_empty()
    }

    /// States that `function` preserves the order of the two routes' weights. Returns `output`.
    fn relate_applications(
        &mut self,
        id: ComponentId,
        function: Function,
        input: &[Bit],
        operand: &[Bit],
        output: Word,
    ) -> Word {
        let own = Application { input: input.to_vec(), output: output.clone() };
        let applications = self.applications.entry((id, function, operand.to_vec())).or_default();
        if self.route == 0 {
            applications.push(own);
            return output;
        }
        for other in applications.iter().take(MAX_RELATED_COUNT) {
            for (left, right) in [(&own, other), (other, &own)] {
                let is_input_less = self.circuit.is_less(&left.input, &right.input);
                let is_output_less = self.circuit.is_less(&left.output, &right.output);
                self.circuit.add_clause(&[!is_output_less, is_input_less]);
                if function == Function::Sum {
                    self.circuit.add_clause(&[!is_input_less, is_output_less]);
                }
            }
        }
        output
    }
}
