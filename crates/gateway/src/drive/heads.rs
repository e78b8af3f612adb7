//! The one question about the head that this node has put to the leader. Any number of callers wait for it, or
//! for the next: the leader may have answered this one before they came.

use tokio::sync::oneshot;

type Callers = Vec<oneshot::Sender<u64>>;

#[derive(Default)]
pub struct HeadQuestion {
    asked: Option<(u64, Callers)>,
    next: Callers,
}

impl HeadQuestion {
    /// Returns where the answer will come, and whether there is a new question to send.
    pub fn ask(&mut self) -> (oneshot::Receiver<u64>, bool) {
        let (sender, answer) = oneshot::channel();
        self.next.retain(|it| !it.is_closed());
        self.next.push(sender);
        (answer, self.advance())
    }

    /// Returns whether there is a new question to send.
    pub fn answer(&mut self, question: u64, number: u64) -> bool {
        let answered = self.asked.take_if(|(asked, _)| *asked == question);
        answered.into_iter().flat_map(|it| it.1).for_each(|caller| _ = caller.send(number));
        self.advance()
    }

    pub fn unanswered(&self) -> Option<u64> {
        self.asked.as_ref().map(|(question, _)| *question)
    }

    fn advance(&mut self) -> bool {
        let is_due = self.asked.is_none() && !self.next.is_empty();
        if is_due {
            // Random, so that an answer meant for this node's previous boot cannot match.
            self.asked = Some((rand::random(), std::mem::take(&mut self.next)));
        }
        is_due
    }
}

#[test]
fn a_caller_never_gets_the_answer_to_an_earlier_question() {
    let mut head = HeadQuestion::default();
    let (mut first, earlier) = (head.ask().0, head.unanswered().unwrap());
    head.answer(earlier, 7);
    assert_eq!((first.try_recv(), head.unanswered()), (Ok(7), None));
    let mut second = head.ask().0;
    head.answer(earlier, 7);
    assert!(second.try_recv().is_err());
    head.answer(head.unanswered().unwrap(), 9);
    assert_eq!(second.try_recv(), Ok(9));
}

#[test]
fn callers_that_come_during_a_question_share_the_next() {
    let mut head = HeadQuestion::default();
    let mut callers = [(); 3].map(|()| head.ask());
    assert_eq!(callers.each_ref().map(|it| it.1), [true, false, false]);
    assert_eq!([7, 9].map(|number| head.answer(head.unanswered().unwrap(), number)), [true, false]);
    assert_eq!(callers.each_mut().map(|it| it.0.try_recv()), [Ok(7), Ok(9), Ok(9)]);
}
