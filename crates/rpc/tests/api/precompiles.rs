//! Failures of precompiles whose words are not yet geth's.

use serde_json::{Value, json};

use crate::cluster::Cluster;

async fn words(address: u8, input: &[&str]) -> Value {
    let cluster = Cluster::start(1).await;
    let call = json!({"to": format!("0x{address:040x}"), "input": format!("0x{}", input.concat())});
    cluster.nodes[0].error("eth_call", json!([call])).await["message"].take()
}

#[tokio::test]
#[should_panic(expected = "known bug P13-subgroup")]
async fn a_bn254_point_outside_its_subgroup_fails_in_geths_words() {
    // G1's point at infinity, and a point of G2's curve with x = 1.
    let x = format!("{:0128x}", 1);
    let y = "0d1271953ed9ea0836846e70a1934187998c7f790cb4d7511b7f8da82de048a4\
             2869111d5381f072f8e2728fdb825a51aadd70e52c9830e9ab4b871c0531f1bb";
    let words = words(8, &[&"00".repeat(64), &x, y]).await;
    assert_ne!(words, "point is not on curve", "known bug P13-subgroup");
    assert_eq!(words, "point is not in correct subgroup");
}

#[tokio::test]
#[should_panic(expected = "known bug P13-kzg")]
async fn a_wrong_kzg_proof_fails_in_all_of_geths_words() {
    // It claims that the zero polynomial is 1 at 0.
    let (infinity, opening) = (format!("c0{}", "00".repeat(47)), format!("{:0128x}", 1));
    let its_hash = "010657f37554c781402a22917dee2f75def7ab966d7b770905398eba3c444014";
    let words = words(10, &[its_hash, &opening, &infinity, &infinity]).await;
    assert_ne!(words, "error verifying kzg proof", "known bug P13-kzg");
    let cause = words.as_str().unwrap().strip_prefix("error verifying kzg proof: ");
    assert!(cause.is_some_and(|it| it.ends_with("verify opening proof")), "{words}");
}
