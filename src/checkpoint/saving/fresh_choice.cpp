#include "checkpoint/saving/fresh_choice.hpp"

namespace spikemux::checkpoint {

double mean_age(const Chain& chain, const SliceSizes& sizes, Step step, bool with_fresh) {
  const Chain stops = with_fresh ? chain_of(chain.stops()) : chain;
  double sum = 0;
  for (std::size_t nth = 0; nth < stops.links.size(); ++nth) {
    const Past stage = stops.stage(nth, step);
    sum += sizes.width_of(stage.needed) * static_cast<double>(stage.step - stage.base_step);
  }
  return sum / slice_count;
}

double width_of_fresh(const Chain& chain, const SliceSizes& sizes) {
  double width = 0;
  for (const Link& link : chain.fresh) width += sizes.width_of(link.slices);
  return width;
}

void drop_fresh_links(Chain& chain, const SliceSizes& sizes, double width) {
  for (; width > 0 && !chain.fresh.empty(); chain.fresh.erase(chain.fresh.begin()))
    width -= sizes.width_of(chain.fresh.front().slices);
}

Slices choose_fresh_slices(const Chain& chain, const SliceSizes& sizes, Step step,
                           const FreshLimits& limits) {
  double age = mean_age(chain, sizes, step, true);
  if (age <= limits.mean_age) return 0;
  const Chain stops = chain_of(chain.stops());
  Slices chosen = 0;
  double width = 0;
  for (std::size_t nth = 0; nth < stops.links.size() && stops.links[nth].id.step < step; ++nth) {
    const Link& link = stops.links[nth];
    for (Slices rest = link.slices & stops.needed_from(nth); rest != 0; rest &= rest - 1) {
      const Slices slice = Slices{1} << std::countr_zero(rest);
      const double more = sizes.width_of(slice);
      const bool is_enough = age <= limits.mean_age && width >= limits.least_width;
      if (is_enough || width + more > limits.most_width || (chosen | slice) == all_slices) return chosen;
      chosen |= slice;
      width += more;
      age -= more / slice_count * (step - link.id.step);
    }
  }
  return chosen;
}

}  // namespace spikemux::checkpoint
