//! The one question about the head that this node has put to the leader. The API gathers any
//! number of reads behind it.

use tokio::sync::oneshot;

#[derive(Default)]
pub(crate) struct HeadQuestion(Option<(u64, oneshot::Sender<u64>)>);

impl HeadQuestion {
    /// Replaces any earlier question, and returns where the answer will come.
    pub fn ask(&mut self) -> oneshot::Receiver<u64> {
        let (sender, answer) = oneshot::channel();
        // Random, so that an answer meant for this node's previous boot cannot match.
        self.0 = Some((rand::random(), sender));
        answer
    }

    pub fn answer(&mut self, question: u64, number: u64) {
        if let Some((_, sender)) = self.0.take_if(|(asked, _)| *asked == question) {
            let _ = sender.send(number);
        }
    }

    pub fn unanswered(&self) -> Option<u64> {
        self.0.as_ref().map(|(question, _)| *question)
    }
}

#[test]
fn a_caller_never_gets_the_answer_to_an_earlier_question() {
    let mut head = HeadQuestion::default();
    let (mut first, earlier) = (head.ask(), head.unanswered().unwrap());
    head.answer(earlier, 7);
    assert_eq!((first.try_recv(), head.unanswered()), (Ok(7), None));
    let mut second = head.ask();
    head.answer(earlier, 7);
    assert!(second.try_recv().is_err());
    head.answer(head.unanswered().unwrap(), 9);
    assert_eq!(second.try_recv(), Ok(9));
}
