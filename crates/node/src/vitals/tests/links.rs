use std::ops::Range;
use std::time::Duration;

use crate::vitals::links::{Ages, Links};
use crate::vitals::soundings::Sounding;

/// Each peer is a letter. Returns the seconds in which the node is unfit.
fn unfit(links: &mut Links, seconds: Range<u64>, peers: &str) -> Vec<u64> {
    let is_unfit = |&second: &u64| {
        let ages = (0..).zip(peers.chars()).map(|(peer, state)| {
            let [clock, gateway] = match state {
                // Sound; down or cut off; without a link for payments; and with one that keeps jamming.
                '.' => [60, 60],
                'x' => [0, 0],
                'D' => [60, 0],
                'J' => [60, second % 3],
                // Reset twice; and paused again and again, which resets both.
                'r' => [60, if second < 4 { second } else { second - 4 }],
                'p' => [second % 12, 0],
                _ => unreachable!(),
            }
            .map(Duration::from_secs);
            Ages { peer, clock, gateway }
        });
        links.step(second * 1000, &Vec::from_iter(ages));
        links.is_unfit
    };
    seconds.filter(is_unfit).collect()
}

#[test]
fn a_node_is_unfit_once_most_that_it_hears_have_passed_it_no_payment_for_fifteen_seconds() {
    for peers in ["DDDDDDDD", "JJJJJJJJ", "DJDJD...", "xxxxJJJ.", "DJ"] {
        assert_eq!(unfit(&mut Links::default(), 0..18, peers), [15, 16, 17], "{peers}");
    }
}

#[test]
fn no_faults_of_a_minority_and_no_brief_ones_make_a_node_unfit() {
    for peers in ["DDJJ....", "xxDD....", "xxxxxxxx", "rrrrrrrr", "pppppppp", "D.", "Dx", ""] {
        let mut links = Links::default();
        assert!(unfit(&mut links, 0..100, peers).is_empty(), "{peers}");
        let jammed = (0..).zip(peers.chars()).filter(|it| "DJ".contains(it.1)).map(|it| it.0);
        assert_eq!(links.jammed, Vec::from_iter(jammed), "{peers}");
    }
}

#[test]
fn a_fault_that_comes_with_the_office_moves_it_once_in_ten_minutes() {
    let mut links = Links::default();
    assert_eq!(unfit(&mut links, 0..16, "JJJJ"), [15]);
    assert!(unfit(&mut links, 16..30, "....").is_empty());
    assert_eq!(unfit(&mut links, 30..616, "JJJJ"), [615]);
    assert_eq!(unfit(&mut links, 616..2000, "JJJJ").len(), 2000 - 616);
}

#[test]
fn soundings_count_idle_links_and_show_whether_another_node_is_better_off() {
    let cases =
        [("JJ..", false, true, true), ("JJ..", true, true, false), ("JJJJ", false, false, false)];
    for (peers, reaches_this, reaches_another, is_unfit) in cases {
        let mut links = Links::default();
        links.awaits_soundings = true;
        assert!(unfit(&mut links, 0..20, peers).is_empty());
        links.soundings =
            (0..4).map(|peer| Sounding { peer, reaches_this, reaches_another }).collect();
        links.awaits_soundings = false;
        assert_eq!(unfit(&mut links, 20..21, peers) == [20], is_unfit, "{peers}");
    }
}
