#include "simulator/space/wrapped_mask.hpp"

namespace spikemux::sim {
namespace {

double width_of(ValueRange side) { return side.high - side.low; }

/// Whether along the axis, some neuron of the pool lies at that offset from some seeker.
bool has_offset(const SearchTask& task, std::size_t axis, double offset) {
  const double period = task.torus.period[axis], slack = task.geometry.slack;
  const auto phase_of = [&](double place) { return place - std::floor(place / period) * period; };
  const Points &pool = *task.pool().points, &seekers = *task.seekers().points;
  std::vector<double> phases(pool.size());
  for (std::size_t i = 0; i < pool.size(); ++i) phases[i] = phase_of(pool.at(i, axis));
  std::ranges::sort(phases);
  phases.insert(phases.begin(), phases.back() - period);
  phases.push_back(phases[1] + period);
  for (std::size_t i = 0; i < seekers.size(); ++i) {
    const double wanted = phase_of(seekers.at(i, axis) + offset);
    const auto found = std::ranges::lower_bound(phases, wanted - slack);
    if (found != phases.end() && *found <= wanted + slack) return true;
  }
  return false;
}

/// How many periods from the image nearest to the mask's middle a held one may lie, if that is not held.
double periods_to_try(const SearchTask& task, std::size_t axis) {
  const Mask& mask = task.mask.value();
  const bool nearest_decides =
      mask.shape == Mask::Shape::ball || (mask.shape != Mask::Shape::ring && !mask.is_turned());
  const double period = task.torus.period[axis];
  return nearest_decides || period == 0 ? 0 : std::floor(width_of(mask.box()[axis]) / period / 2 + 0.5);
}

class CandidateTest {
 public:
  CandidateTest(const Search& search, const Surroundings& surroundings, std::span<const Candidate> candidates,
                const SourceId* partners)
      : search_(search),
        mask_(search.mask.value()),
        surroundings_(surroundings),
        candidates_(candidates),
        partners_(partners) {}

  void run(Column<double>& held) {
    test_around([&](std::size_t i) { return candidates_[i].image; });
    std::copy_n(offsets_[0].begin(), size(), held.begin());
    if (!search_.holds_once && !search_.tries_further_images) return;

    Column<std::uint8_t> holders;  // A bit for each image.
    std::fill_n(holders.begin(), size(), 0);
    for (std::size_t image = 0; image < surroundings_.images(); ++image) {
      test_around([&](std::size_t /*candidate*/) { return image; });
      for (std::size_t i = 0; i < size(); ++i) holders[i] |= offsets_[0][i] > 0 ? 1U << image : 0;
    }
    for (std::size_t i = 0; search_.holds_once && i < size(); ++i) {
      if (holders[i] % (1U << candidates_[i].image) != 0) held[i] = 0;
    }
    if (search_.tries_further_images) add_missed(holders, held);
  }

 private:
  std::size_t size() const { return candidates_.size(); }

  double offset_of(std::size_t i, std::size_t image, std::size_t axis) const {
    return search_.pool().at(partners_[i], axis) - surroundings_.image(image)[axis];
  }

  /// Leaves the verdicts in offsets_[0].
  template <class ImageOf>
  void test_around(const ImageOf& image_of) {
    for (std::size_t axis = 0; axis < mask_.axes; ++axis) {
      for (std::size_t i = 0; i < size(); ++i) offsets_[axis][i] = offset_of(i, image_of(i), axis);
      std::fill_n(&offsets_[axis][size()], max_lanes, 0);
    }
    test_mask(mask_, size(), offsets_);
    // NEST takes a quadrant if a turned box holds only two of its corners, which is more than rounding.
    const std::optional<Quadrants>& quadrants = search_.index().quadrants;
    if (!quadrants || (mask_.shape == Mask::Shape::box && mask_.is_turned())) return;
    for (std::size_t i = 0; i < size(); ++i) {
      if (!quadrants->is_on_an_edge(candidates_[i].slot)) continue;
      const Point& seeker = surroundings_.image(image_of(i));
      offsets_[0][i] = quadrants->verdict(mask_, seeker, partners_[i], offsets_[0][i] > 0) ? 1 : 0;
    }
  }

  /// A neuron is a candidate of each image whose box holds it. The first of those stands for the further
  /// ones.
  bool is_of_first_box(std::size_t i, const Box& box) const {
    const double slack = search_.geometry.slack / 2;
    for (std::size_t image = 0; image <= candidates_[i].image; ++image) {
      bool holds = true;
      for (std::size_t axis = 0; axis < mask_.axes; ++axis) {
        const double offset = offset_of(i, image, axis);
        holds = holds && offset >= box[axis].low - slack && offset <= box[axis].high + slack;
      }
      if (holds) return image == candidates_[i].image;
    }
    return false;
  }

  void add_missed(const Column<std::uint8_t>& holders, Column<double>& held) {
    const Box box = mask_.box();
    std::vector<std::size_t> open;
    for (std::size_t i = 0; i < size(); ++i) {
      if (holders[i] == 0 && is_of_first_box(i, box)) open.push_back(i);
    }
    const auto shifts = static_cast<std::size_t>(further_images(search_));
    for (std::size_t shift = 0; shift < shifts && !open.empty(); ++shift) {
      std::vector<bool> is_further(open.size());  // The others have had their verdict, by NEST's rounding.
      for (std::size_t axis = 0, rest = shift; axis < mask_.axes; ++axis) {
        const double period = search_.torus.period[axis], reach = periods_to_try(search_, axis);
        const auto choices = static_cast<std::size_t>(2 * reach + 1);
        const double from_nearest = static_cast<double>(rest % choices) - reach;
        rest /= choices;
        for (std::size_t n = 0; n < open.size(); ++n) {
          const double offset = offset_of(open[n], 0, axis);
          const double periods =
              std::round((box[axis].low / 2 + box[axis].high / 2 - offset) / period) + from_nearest;
          offsets_[axis][n] = offset + periods * period;
          if (periods >= 2) is_further[n] = true;
        }
        std::fill_n(&offsets_[axis][open.size()], max_lanes, 0);
      }
      test_mask(mask_, open.size(), offsets_);
      for (std::size_t n = 0; n < open.size(); ++n) held[open[n]] = is_further[n] ? offsets_[0][n] : 0;
      std::erase_if(open, [&](std::size_t i) { return held[i] > 0; });
    }
  }

  const Search& search_;
  const Mask& mask_;
  const Surroundings& surroundings_;
  std::span<const Candidate> candidates_;
  const SourceId* partners_;
  Offsets offsets_;
};

}  // namespace

bool may_hold_twice(const SearchTask& task) {
  const Box box = task.mask.value().box();
  for (std::size_t axis = 0; axis < task.mask.value().axes; ++axis) {
    const double period = task.torus.period[axis], excess = width_of(box[axis]) - period;
    if (period == 0 || excess < -task.geometry.slack) continue;
    if (excess > task.geometry.slack || has_offset(task, axis, box[axis].low)) return true;
  }
  return false;
}

bool needs_further_images(const SearchTask& task) {
  const Mask& mask = task.mask.value();
  if (mask.shape == Mask::Shape::box && !mask.is_turned()) return false;  // It fills a period by itself.
  return !std::ranges::equal(mask.box(), task.torus.period, [&](ValueRange side, double period) {
    return period == 0 || width_of(side) <= period + task.geometry.slack;
  });
}

double further_images(const SearchTask& task) {
  double images = 1;
  for (std::size_t axis = 0; axis < most_axes; ++axis) images *= 2 * periods_to_try(task, axis) + 1;
  return images;
}

void test_candidates(const Search& search, const Surroundings& surroundings,
                     std::span<const Candidate> candidates, const SourceId* partners, Column<double>& held) {
  CandidateTest(search, surroundings, candidates, partners).run(held);
}

}  // namespace spikemux::sim
