//! Which periods every member lacks, between the end of an archive and the logs. There is no I/O here.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use forewarn_cluster::archives::{Beginning, Bridge};
use forewarn_types::NodeId;

/// To [`forewarn_admin::Request::Remnant`]. Only a bridge shows that the member lacks anything.
pub type Answer = Result<Option<Bridge>, String>;

fn found(answers: &[(NodeId, Answer)]) -> impl Iterator<Item = (NodeId, Bridge)> {
    answers.iter().filter_map(|(id, it)| Some((*id, *it.as_ref().ok()?.as_ref()?)))
}

/// The oldest period that is whole in the log of a member which sees a gap.
pub fn end(answers: &[(NodeId, Answer)]) -> Option<Beginning> {
    found(answers).map(|it| it.1.to).min()
}

/// From the most that any member finds in an archive, to the oldest period in any log. `None` if none sees a gap.
fn span(answers: &[(NodeId, Answer)]) -> Option<Bridge> {
    let from = found(answers).map(|it| it.1.from).max_by_key(|it| it.period)?;
    Some(Bridge { from, to: end(answers)? })
}

/// What `--period` would give up, beyond what is `lost` already.
pub fn at_stake(answers: &[(NodeId, Answer)], period: u64, lost: &[u64]) -> Option<Range<u64>> {
    let alone = || (!lost.contains(&period)).then(|| period..period.saturating_add(1));
    span(answers).map(|it| it.periods()).or_else(alone)
}

/// The gap, if every member has it.
pub fn agree(answers: &[(NodeId, Answer)]) -> Result<Option<Bridge>> {
    if let Some((id, Err(why))) = answers.iter().find(|it| it.1.is_err()) {
        bail!(
            "node {id} cannot say what it lacks: {why}. Try again later, or do without what it holds by naming \
             it in --lost"
        );
    }
    let Some(bridge @ Bridge { to, .. }) = span(answers) else { return Ok(None) };
    let lacking = Vec::from_iter(found(answers).map(|it| it.0));
    let others = Vec::from_iter(answers.iter().map(|it| it.0).filter(|id| !lacking.contains(id)));
    ensure!(
        others.is_empty(),
        "the members {lacking:?} miss periods that the members {others:?} may have, in a log or an archive. See \
         that all have the same archive mounted, and give them time to copy from each other's logs. Name a \
         member in --lost only to do without all that it holds"
    );
    // An archive takes a period once two nodes have made it.
    let makers = Vec::from_iter(found(answers).filter(|it| it.1.to == to).map(|it| it.0));
    ensure!(
        bridge.periods().is_empty() || makers.len() >= answers.len().min(2),
        "only the members {makers:?} have period {} with its index, and an archive needs two. Copy it in from a \
         backup, or give up what only they have by naming them in --lost",
        to.period
    );
    Ok(Some(bridge))
}

#[cfg(test)]
mod tests {
    use forewarn_cluster::archives::SealId;
    use forewarn_types::Position;

    use super::*;

    fn lacks(periods: Range<u64>) -> Answer {
        let (block, last_block) = (10 * periods.end, 10 * periods.start);
        Ok(Some(Bridge {
            from: SealId { period: periods.start - 1, last_block, digest: [0; 32] },
            to: Beginning { period: periods.end, after: Position { index: block, block } },
        }))
    }

    fn decide<const N: usize>(answers: [Answer; N]) -> Answer {
        agree(&Vec::from_iter((0..).zip(answers))).map_err(|it| it.to_string())
    }

    #[test]
    fn only_what_every_member_lacks_is_given_up() {
        assert_eq!(decide([Ok(None), Ok(None)]), Ok(None));
        assert_eq!(decide([lacks(5..20), lacks(7..20), lacks(5..22)]), lacks(7..20));
        assert_eq!(decide([lacks(5..20)]), lacks(5..20));
        assert_eq!(decide([lacks(5..18), lacks(18..22)]), lacks(18..18));
    }

    #[test]
    fn a_whole_gap_is_at_stake_even_if_its_first_period_is_lost_already() {
        let answers = [(0, lacks(5..20)), (1, lacks(7..22))];
        assert_eq!(at_stake(&answers, 7, &[]), Some(7..20));
        assert_eq!(at_stake(&answers, 7, &[7]), Some(7..20));
        assert_eq!(at_stake(&[(0, Ok(None))], 7, &[]), Some(7..8));
        assert_eq!(at_stake(&[(0, Ok(None))], 7, &[7]), None);
    }

    #[test]
    fn a_member_that_sees_no_gap_may_have_it_all() {
        let refusal = decide([lacks(5..20), lacks(5..20), Ok(None)]).unwrap_err();
        assert!(refusal.contains("the members [2] may have"), "{refusal}");
    }

    #[test]
    fn a_period_in_one_log_is_not_given_up_unasked() {
        let refusal = decide([lacks(5..20), lacks(5..12), lacks(5..20)]).unwrap_err();
        assert!(refusal.contains("only the members [1] have period 12"), "{refusal}");
    }

    #[test]
    fn an_error_is_unknown_whatever_the_others_say() {
        for other in [Ok(None), lacks(5..20)] {
            let refusal = decide([other.clone(), Err("timed out".into()), other]).unwrap_err();
            assert!(refusal.contains("node 1 cannot say"), "{refusal}");
        }
    }
}
