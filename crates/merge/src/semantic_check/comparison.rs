//! What remains of one action in each of the four versions, and the transformations that shrink it.

use super::assumptions::Assumptions;
use super::formula::{Formula, FormulaKind};
use super::intervals::Intervals;
use super::solver::{Budget, BudgetExceeded};
use super::step::{Chain, ROUTE_LIMIT, Rule, Step, StepKind};
use super::version::{PROHIBIT, Projection, compute_hash};
use crate::conflict::{BASE, DEPLOYED, LOCAL, MERGED, merge_value};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use smallvec::SmallVec;

/// A chain with more rules has those that all versions share replaced by uninterpreted ones.
pub(super) const MAX_EXACT_RULE_COUNT: usize = 16;
/// A comparison with more steps and rules is not expected to recur.
const MAX_RECURRING_SIZE: usize = 128;

/// How often something occurs in each version.
type Counts = [usize; 4];

#[derive(Clone)]
pub(super) struct Comparison<'a> {
    pub(super) projection: Projection,
    /// By version.
    pub(super) steps: [Vec<Step<'a>>; 4],
}

pub(super) enum Progress {
    /// The merge is right for all inputs that the assumptions allow.
    Correct,
    /// It is wrong for all of them, if there are any.
    Incorrect,
    Undecided,
}

fn count_hashes(hashes: [impl Iterator<Item = u64>; 4]) -> HashMap<u64, Counts> {
    let mut counts = HashMap::<_, Counts>::default();
    for (version, hashes) in hashes.into_iter().enumerate() {
        hashes.for_each(|hash| counts.entry(hash).or_default()[version] += 1);
    }
    counts
}

impl<'a> Comparison<'a> {
    pub(super) fn new(projection: Projection, actions: [Vec<Step<'a>>; 4]) -> Self {
        let mut comparison = Self { projection, steps: actions };
        comparison.replace_steps(Step::push_to);
        comparison
    }

    fn replace_steps(&mut self, mut push_replacement: impl FnMut(Step<'a>, &mut Vec<Step<'a>>)) {
        for steps in &mut self.steps {
            std::mem::take(steps).into_iter().for_each(|step| push_replacement(step, steps));
        }
    }

    fn list_hashes(&self) -> [Vec<u64>; 4] {
        self.steps.each_ref().map(|steps| steps.iter().map(|step| step.hash).collect())
    }

    fn count_steps(&self) -> HashMap<u64, Counts> {
        count_hashes(self.steps.each_ref().map(|steps| steps.iter().map(|step| step.hash)))
    }

    fn count_rules(&self) -> HashMap<u64, Counts> {
        count_hashes(self.steps.each_ref().map(|steps| steps.iter().flat_map(Step::list_rules).map(Rule::compute_hash)))
    }

    /// Applies `assumptions`. If the result is undecided, each step is an effect or starts with an undecided condition.
    pub(super) fn simplify(
        &mut self,
        assumptions: &Assumptions<'a>,
        budget: &mut Budget,
    ) -> Result<Progress, BudgetExceeded> {
        let (projection, mut is_changed) = (self.projection, true);
        loop {
            for steps in &mut self.steps {
                steps.drain(..steps.iter().rposition(Step::is_assignment).unwrap_or(0));
            }
            let [base, local, deployed, merged] = self.list_hashes();
            let is_prohibited = match projection {
                Projection::Prohibitions => {
                    [&base, &local, &deployed, &merged].iter().all(|steps| steps.contains(&PROHIBIT))
                }
                // The other projection judges that.
                Projection::Operations => merged.contains(&PROHIBIT),
            };
            if is_prohibited || merge_value([base, local, deployed]) == Some(merged) {
                return Ok(Progress::Correct);
            }
            if !is_changed && !self.join_similar_steps() {
                break;
            }
            if projection == Projection::Operations && !self.keeps_order_of_new_steps(budget)? {
                return Ok(Progress::Incorrect);
            }
            let (common, mut is_converted) = (self.remove_common_steps(), false);
            if projection == Projection::Operations
                && merge_value([&common[BASE], &common[LOCAL], &common[DEPLOYED]]) != Some(&common[MERGED])
            {
                return Ok(Progress::Incorrect);
            }
            let row_counts =
                count_hashes(self.steps.each_ref().map(|steps| steps.iter().flat_map(Step::hash_long_rows)));
            let is_common_row = |hash| row_counts.get(&hash).is_some_and(|counts| !counts.contains(&0));
            self.replace_steps(|step, steps| {
                is_converted |= matches!(step.kind, StepKind::Unconverted(..));
                step.convert_rules(is_common_row).push_to(steps);
            });
            budget.count_visits(self.steps.iter().flatten().map(|step| 8 + 2 * step.list_rules().len()).sum())?;
            self.shorten_chains();
            is_changed = is_converted || !common[BASE].is_empty();
            self.replace_steps(|step, steps| is_changed |= apply_assumptions(step, projection, assumptions, steps));
        }
        if self.steps.iter().flatten().all(|step| step.get_chain().is_none()) {
            return Ok(if self.has_correct_effects() { Progress::Correct } else { Progress::Incorrect });
        }
        Ok(Progress::Undecided)
    }

    /// Returns a hash of all that decides whether the steps are right, unless there are many.
    pub(super) fn identify_steps(&self) -> Option<u64> {
        let size: usize = self.steps.iter().flatten().map(|step| 1 + step.list_rules().len()).sum();
        let hash_step = |hash, step: &Step| {
            let actions = step.list_rules().iter().map(|rule| &rule.action).chain([step]);
            actions.fold(compute_hash((hash, step.hash)), |hash, action| compute_hash((hash, action.get_inputs())))
        };
        (size <= MAX_RECURRING_SIZE)
            .then(|| compute_hash(self.steps.each_ref().map(|steps| steps.iter().fold(0, hash_step))))
    }

    /// Whether the deployed version treats the inputs otherwise than the base.
    pub(super) fn has_deployed_edit(&self) -> bool {
        let [base, _, deployed, _] = self.list_hashes();
        if self.projection == Projection::Prohibitions {
            base.is_empty() != deployed.is_empty()
        } else {
            base != deployed
        }
    }

    /// Judges steps that are all effects. This is the rule that a merge must satisfy.
    fn has_correct_effects(&self) -> bool {
        let counts = self.count_steps();
        let are_sides_equal =
            counts.values().all(|count| count[LOCAL] == count[DEPLOYED] && count[LOCAL] == count[MERGED]);
        counts.values().all(|&[base, local, deployed, merged]| match self.projection {
            // If the sides disagree, a new prohibition wins, and one that may replace that of the base does not.
            Projection::Prohibitions => {
                (merged > 0) == (local.min(deployed) > 0 || local.max(deployed) > base || self.has_new_route_limit())
            }
            Projection::Operations if local.max(deployed) < base => are_sides_equal,
            Projection::Operations => merged + base == local + deployed || (local == deployed && merged == local),
        })
    }

    /// Whether a side has a `deny` rule that only limits the route, and so is no new form of rules of the base that do not read it.
    fn has_new_route_limit(&self) -> bool {
        self.steps[BASE].iter().all(|step| step.get_inputs() & ROUTE_LIMIT == 0)
            && self.steps[LOCAL].iter().chain(&self.steps[DEPLOYED]).any(|step| step.get_inputs() == ROUTE_LIMIT)
    }

    /// Whether the merge runs each step that only one side has before and after the same steps as that side does.
    fn keeps_order_of_new_steps(&self, budget: &mut Budget) -> Result<bool, BudgetExceeded> {
        let (counts, hashes) = (self.count_steps(), self.list_hashes());
        for side in [LOCAL, DEPLOYED] {
            let is_shared = |hash: &&u64| counts[hash][side] == 1 && counts[hash][MERGED] == 1;
            let [own, merged] = [side, MERGED].map(|version| hashes[version].iter().filter(is_shared).collect_vec());
            let is_new = |hash: &&u64| counts[hash][BASE] == 0 && counts[hash][LOCAL + DEPLOYED - side] == 0;
            for index in own.iter().positions(is_new).take_while(|_| own != merged) {
                budget.count_visits(own.len())?;
                let [own_steps, merged_steps] = [&own, &merged].map(|steps| HashSet::from_iter(&steps[..index]));
                if own[index] != merged[index] || own_steps != merged_steps {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Returns the hashes of the steps that all versions had, in the order of each.
    fn remove_common_steps(&mut self) -> [Vec<u64>; 4] {
        let counts = self.count_steps();
        self.steps.each_mut().map(|steps| {
            let mut removed_counts = HashMap::<u64, usize>::default();
            let is_common = |step: &mut Step| {
                let removed_count = removed_counts.entry(step.hash).or_default();
                *removed_count += 1;
                counts[&step.hash].iter().all(|count| count >= removed_count)
            };
            steps.extract_if(.., is_common).map(|step| step.hash).collect()
        })
    }

    /// Replaces consecutive rules that all versions have by one rule with an uninterpreted condition and action.
    fn shorten_chains(&mut self) {
        let mut chains = self.steps.iter().flatten().filter_map(Step::get_chain);
        if !chains.any(|chain| !chain.is_shortened && chain.rules.len() > MAX_EXACT_RULE_COUNT) {
            return;
        }
        let hash_pair = |left: &Rule, right: &Rule| compute_hash((left.compute_hash(), right.compute_hash()));
        let pair_counts = count_hashes(self.steps.each_ref().map(|steps| {
            steps.iter().flat_map(|step| step.list_rules().windows(2)).map(|pair| hash_pair(&pair[0], &pair[1]))
        }));
        let projection = self.projection;
        self.replace_steps(|step, steps| {
            let Some(chain) = step.get_chain() else { return steps.push(step) };
            let runs =
                chain.rules.chunk_by(|left, right| pair_counts[&hash_pair(left, right)].iter().all(|&count| count > 0));
            let rules = runs.map(|run| if let [rule] = run { rule.clone() } else { join_rules(run, projection) });
            Step::from_rules(rules.collect(), chain.otherwise.clone(), true).push_to(steps);
        });
    }

    /// Joins the conditional steps that have the same effect in the same versions, so that their combinations are not searched.
    /// Returns whether there were any.
    fn join_similar_steps(&mut self) -> bool {
        let (counts, mut is_changed) = (self.count_steps(), false);
        for steps in &mut self.steps {
            let get_key = |step: &Step| {
                let is_joinable =
                    |rule: &&Rule| matches!(rule.action.kind, StepKind::Effect { is_assignment: false, .. });
                let rule = step.get_only_rule().filter(is_joinable)?;
                Some((counts[&step.hash], rule.action.hash, rule.action.get_inputs()))
                    .filter(|(counts, ..)| counts.iter().all(|&count| count <= 1))
            };
            let mut groups =
                steps.iter().filter_map(|step| Some((get_key(step)?, step.list_rules()[0].clone()))).into_group_map();
            steps.retain_mut(|step| {
                let Some(key) = get_key(step) else { return true };
                let Some(rules) = groups.remove(&key) else { return false };
                if let [first, _, ..] = &rules[..] {
                    let condition =
                        Formula::from_operands(rules.iter().map(|rule| rule.condition.clone()).collect(), false);
                    *step = Step::from_rule(Rule { condition, action: first.action.clone() });
                    is_changed = true;
                }
                true
            });
        }
        is_changed
    }

    /// Removes and returns a step that the local edit changed, with those that can have the same effects, unless those are all.
    pub(super) fn split_independent_steps(&mut self, budget: &mut Budget) -> Result<Option<Self>, BudgetExceeded> {
        if self.projection == Projection::Prohibitions || self.steps.iter().all(|steps| steps.len() < 2) {
            return Ok(None);
        }
        let (counts, mut others) = (self.count_steps(), Vec::new());
        for step in self.steps.iter().flatten().unique_by(|step| step.hash) {
            let mut effects = HashSet::default();
            budget.count_visits(step.collect_effects(&mut effects))?;
            others.push((step.hash, effects));
        }
        let Some(first) = others.iter().position(|(hash, _)| is_edited(&counts[hash], LOCAL)) else { return Ok(None) };
        let (mut pending, mut selected) = (vec![others.swap_remove(first)], HashSet::default());
        while let Some((hash, effects)) = pending.pop() {
            budget.count_visits(others.len())?;
            selected.insert(hash);
            pending.extend(others.extract_if(.., |(_, other)| !other.is_disjoint(&effects)));
        }
        Ok((!others.is_empty()).then(|| Self {
            projection: self.projection,
            steps: self
                .steps
                .each_mut()
                .map(|steps| steps.extract_if(.., |step| selected.contains(&step.hash)).collect()),
        }))
    }

    /// Returns at least one undecided condition. They are those of the smaller edit, so that the search ends soon where they
    /// are false.
    pub(super) fn list_edited_conditions(&self, assumptions: &Assumptions<'a>) -> Vec<&Formula<'a>> {
        // A later assignment makes the steps before it irrelevant.
        let (counts, steps) = (self.count_rules(), self.steps.iter().flat_map(|steps| steps.iter().rev()));
        let rules = steps.flat_map(Step::list_rules).filter(|rule| assumptions.evaluate(&rule.condition).is_none());
        let rules = rules.collect_vec();
        let edits = [LOCAL, DEPLOYED].map(|side| {
            let edited = rules.iter().filter(|rule| is_edited(&counts[&rule.compute_hash()], side));
            edited.map(|rule| &rule.condition).unique_by(|condition| condition.hash).collect_vec()
        });
        let conditions = edits.into_iter().filter(|conditions| !conditions.is_empty()).min_by_key(Vec::len);
        conditions.unwrap_or_else(|| vec![&rules[0].condition])
    }

    /// If several `conditions` are rows of a `match`, returns one subset of the inputs for each and one for the rest, each
    /// without the rows of the others. That takes one pass over the rules.
    pub(super) fn split_rows(
        &self,
        conditions: &[&Formula<'a>],
        assumptions: &Assumptions<'a>,
    ) -> Option<Vec<(Assumptions<'a>, Self)>> {
        let (variable, _) = conditions[0].get_equality()?;
        let get_value =
            |condition: &Formula| condition.get_equality().filter(|test| test.0 == variable).map(|test| test.1);
        let rows =
            conditions.iter().filter_map(|&condition| Some((get_value(condition)?, condition))).unique_by(|row| row.0);
        let rows = Some(rows.collect_vec()).filter(|rows| rows.len() > 1)?;
        // For each step: the indexes of its rules by their values, with `None` for the rules that are no rows.
        let indexes = self.steps.each_ref().map(|steps| {
            let index_rules = |step: &Step| {
                let mut indexes = HashMap::<_, SmallVec<[usize; 1]>>::default();
                for (index, rule) in step.list_rules().iter().enumerate() {
                    indexes.entry(get_value(&rule.condition)).or_default().push(index);
                }
                indexes
            };
            steps.iter().map(index_rules).collect_vec()
        });
        let count_others = |indexes: &HashMap<_, SmallVec<_>>| 1 + indexes.get(&None).map_or(0, SmallVec::len);
        (indexes.iter().flatten().map(count_others).sum::<usize>() <= MAX_RECURRING_SIZE).then_some(())?;
        let select_row = |value| {
            let mut row = Self { projection: self.projection, steps: Default::default() };
            for ((steps, indexes), selected) in self.steps.iter().zip(&indexes).zip(&mut row.steps) {
                for (step, indexes) in steps.iter().zip(indexes) {
                    let kept = [None, Some(value)].into_iter().filter_map(|key| indexes.get(&key)).flatten().sorted();
                    let restrict = |chain: &Chain<'a>| {
                        Step::from_rules(
                            kept.map(|&index| chain.rules[index].clone()).collect(),
                            chain.otherwise.clone(),
                            false,
                        )
                    };
                    step.get_chain().map_or_else(|| step.clone(), restrict).push_to(selected);
                }
            }
            row
        };
        let any_row = Formula::from_values(variable, Intervals::from_values(rows.iter().map(|row| row.0)));
        let rest = assumptions.clone().with_value(&any_row, false).map(|rest| (rest, self.clone()));
        let subsets = (rows.iter().rev()).filter_map(|&(value, condition)| {
            Some((assumptions.clone().with_value(condition, true)?, select_row(value)))
        });
        Some(rest.into_iter().chain(subsets).collect())
    }
}

/// Returns the first of the undecided `conditions`. Many tests of one variable are bisected instead.
pub(super) fn select_condition<'a>(conditions: &[&Formula<'a>], assumptions: &Assumptions<'a>) -> Formula<'a> {
    if let FormulaKind::In(variable, _) = conditions[0].load_kind() {
        let ranges =
            conditions[..conditions.len().div_ceil(2)].iter().flat_map(|condition| match condition.load_kind() {
                FormulaKind::In(other, values) if other == variable => values.ranges(),
                _ => &[],
            });
        let half = Formula::from_values(*variable, ranges.copied().collect());
        if conditions.len() > 2 && assumptions.evaluate(&half).is_none() {
            return half;
        }
    }
    conditions[0].clone()
}

/// Whether something with `counts` belongs to the edit of `side`, as that side made it or as the merge applied it.
fn is_edited(counts: &Counts, side: usize) -> bool {
    counts[BASE] != counts[side] || counts[LOCAL + DEPLOYED - side] != counts[MERGED]
}

fn join_rules<'a>(rules: &[Rule<'a>], projection: Projection) -> Rule<'a> {
    let hash = rules.iter().fold(0, |hash, rule| compute_hash((hash, rule.compute_hash())));
    Rule::from_joined(hash, rules.iter().map(|rule| &rule.action), projection)
}

/// Appends `step` to `steps` without the rules that `assumptions` decide. Returns whether that changed it.
///
/// A prohibiting rule hides no later one, and becomes a step of its own once it is the first. So all of them are counted.
fn apply_assumptions<'a>(
    step: Step<'a>,
    projection: Projection,
    assumptions: &Assumptions<'a>,
    steps: &mut Vec<Step<'a>>,
) -> bool {
    let Some(chain) = step.get_chain() else {
        steps.push(step);
        return false;
    };
    let (mut rules, mut otherwise) = (Vec::new(), &chain.otherwise);
    for rule in &chain.rules {
        let is_prohibition = projection == Projection::Prohibitions && rule.action.hash == PROHIBIT;
        match assumptions.evaluate(&rule.condition) {
            Some(false) => {}
            Some(true) if is_prohibition && rules.is_empty() => rule.action.clone().push_to(steps),
            Some(true) if !is_prohibition => {
                otherwise = &rule.action;
                break;
            }
            None if is_prohibition && rules.is_empty() && step.get_only_rule().is_none() => {
                steps.push(Step::from_rule(rule.clone()))
            }
            _ => rules.push(rule),
        }
    }
    let is_changed = rules.len() < chain.rules.len();
    match is_changed {
        true => Step::from_rules(rules.into_iter().cloned().collect(), otherwise.clone(), false).push_to(steps),
        false => steps.push(step),
    }
    is_changed
}
