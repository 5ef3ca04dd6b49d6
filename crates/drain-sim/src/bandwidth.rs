//! Shares machines' bandwidth among streams, about as fairly as TCP does.

const ROUNDS: usize = 8;

pub struct Demand {
    /// Bytes a second.
    pub most: f64,
    /// The resources that it uses, each with what a byte takes of it.
    pub uses: Vec<(usize, f64)>,
}

/// Each demand's rate. In each round, all that can still grow take an equal part of what their resources have left.
pub fn share(spare: &mut [f64], demands: &[Demand]) -> Vec<f64> {
    let mut rates = vec![0.0; demands.len()];
    for _ in 0..ROUNDS {
        let can_grow = |(demand, rate): &(&Demand, &mut f64)| {
            **rate < demand.most && demand.uses.iter().all(|(resource, _)| spare[*resource] >= 1.0)
        };
        let growing: Vec<_> = demands.iter().zip(&mut rates).filter(can_grow).collect();
        let mut weights = vec![0.0; spare.len()];
        growing
            .iter()
            .flat_map(|(demand, _)| &demand.uses)
            .for_each(|(resource, cost)| weights[*resource] += cost);
        let parts: Vec<f64> = spare.iter().zip(weights).map(|(spare, weight)| spare / weight).collect();
        for (demand, rate) in growing {
            let more =
                demand.uses.iter().map(|(resource, _)| parts[*resource]).fold(demand.most - *rate, f64::min);
            demand.uses.iter().for_each(|(resource, cost)| spare[*resource] -= more * cost);
            *rate += more;
        }
    }
    rates
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_stream_cannot_use_goes_to_the_others() {
        let demand = |most, uses: &[(usize, f64)]| Demand { most, uses: uses.to_vec() };
        let demands =
            [demand(10.0, &[(0, 1.0)]), demand(1e9, &[(0, 1.0), (1, 1.0)]), demand(1e9, &[(0, 0.5)])];
        let rates: Vec<u64> =
            share(&mut [100.0, 20.0], &demands).iter().map(|rate| rate.round() as u64).collect();
        assert_eq!(rates, [10, 20, 140]);
    }
}
