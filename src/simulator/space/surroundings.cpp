#include "simulator/space/surroundings.hpp"

namespace spikemux::sim {

void Surroundings::make_room(std::size_t stretches) {
  if (stretches_.size() >= size_ + stretches) return;
  stretches_.resize(size_ + stretches);
  starts_.resize(size_ + stretches + 1);
}

inline void Surroundings::add(const Stretch& stretch, std::size_t& size, double& length) {
  const double rate = stretch.first.bound->rate;
  stretches_[size] = stretch;
  if (rate == infinity) return certain_.push_back(stretches_[size]);
  const double own = rate * stretch.count;
  length += own;
  starts_[size + 1] = length;
  size += own > 0 ? 1 : 0;
}

void Surroundings::look_around(const Search& search, SourceId seeker) {
  search_ = &search;
  position_ = (*search.seekers().points)[seeker - search.seekers().first];
  certain_.clear();
  size_ = 0;
  Box mask;
  mask.fill({-infinity, infinity});
  if (search.mask) mask = search.mask->box();
  image_count_ = place_images(mask);
  const double slack = search.geometry.slack;
  for (std::size_t nth = 0; nth < image_count_; ++nth) {
    const auto image = static_cast<std::uint16_t>(nth);
    for (std::size_t axis = 0; axis < most_axes; ++axis) {
      const double own = images_[image][axis];
      list_columns(axis, {own + mask[axis].low - slack, own + mask[axis].high + slack});
    }
    make_room(columns_[0].size() * columns_[1].size() * columns_[2].size() + 1);
    search.index().listed.empty() ? add_near_cells(image) : add_listed_near_cells(image);
    double length = line_length();
    add({{0, image, true, &search.far_bound()}, search.pool_size}, size_, length);
  }
}

// The first image has the mask's lower corner within the first period.
std::size_t Surroundings::place_images(const Box& mask) {
  images_[0] = position_;
  std::size_t images = 1;
  const Torus& torus = search_->torus;
  for (std::size_t axis = 0; axis < most_axes; ++axis) {
    const double low = torus.lower_left[axis], period = torus.period[axis];
    if (period == 0) continue;
    const double corner = remainder_of(position_[axis] + mask[axis].low - low, period);
    const double own = (corner < 0 ? corner + period : corner) - mask[axis].low + low;
    for (std::size_t i = 0; i < images; ++i) {
      images_[images + i] = images_[i];
      images_[i][axis] = own;
      images_[images + i][axis] = own - period;
    }
    if (own + mask[axis].high - low > period) images *= 2;
  }
  return images;
}

void Surroundings::list_columns(std::size_t axis, ValueRange coordinates) {
  const CellGrid& grid = search_->index().grid;
  const std::size_t stride = grid.stride(axis);
  columns_[axis].clear();
  const std::uint32_t last = grid.column_of(coordinates.high, axis);
  for (std::uint32_t column = grid.column_of(coordinates.low, axis); column <= last; ++column) {
    if (const auto offset = search_->bound_offset(position_[axis], column, axis))
      columns_[axis].push_back({column * stride, *offset});
  }
}

void Surroundings::add_near_cells(std::uint16_t image) {
  std::size_t size = size_;
  double length = line_length();
  for (const NearColumn z : columns_[2]) {
    for (const NearColumn y : columns_[1]) {
      const std::uint32_t* slots = &search_->index().starts[z.cell_offset + y.cell_offset];
      const Search::Bound* bounds = &search_->near_bounds()[z.bound_offset + y.bound_offset];
      for (const NearColumn x : columns_[0]) {
        const std::uint32_t first = slots[x.cell_offset];
        add({{first, image, false, &bounds[x.bound_offset]}, slots[x.cell_offset + 1] - first}, size, length);
      }
    }
  }
  size_ = size;
}

void Surroundings::add_listed_near_cells(std::uint16_t image) {
  const CellIndex& index = search_->index();
  double length = line_length();
  for (const NearColumn z : columns_[2]) {
    for (const NearColumn y : columns_[1]) {
      for (const NearColumn x : columns_[0]) {
        const std::size_t cell = z.cell_offset + y.cell_offset + x.cell_offset;
        const auto found = std::ranges::lower_bound(index.listed, cell);
        if (found == index.listed.end() || *found != cell) continue;
        const std::uint32_t* slots = &index.starts[found - index.listed.begin()];
        const Search::Bound& bound = search_->near_bounds()[z.bound_offset + y.bound_offset + x.bound_offset];
        add({{slots[0], image, false, &bound}, slots[1] - slots[0]}, size_, length);
      }
    }
  }
}

bool Surroundings::is_far(SourceId neuron) const {
  for (std::size_t axis = 0; axis < search_->geometry.axes(); ++axis) {
    const std::uint32_t column = search_->index().grid.column_of(search_->pool().at(neuron, axis), axis);
    if (!search_->bound_offset(position_[axis], column, axis)) return true;
  }
  return false;
}

// All searches take each step together, so that none waits for its own loads or has a branch to predict.
inline void Surroundings::find_stretches(std::span<const double> points, std::uint32_t first,
                                         std::uint32_t count, std::uint32_t* at) const {
  std::fill_n(at, points.size(), first);
  for (std::uint32_t left = count; left > 1; left -= left / 2) {
    const std::uint32_t half = left / 2;
    const double* ahead = &starts_[half];
    for (std::size_t i = 0; i < points.size(); ++i) at[i] += ahead[at[i]] <= points[i] ? half : 0;
  }
}

void Surroundings::locate(std::span<const double> points, Candidate* found) const {
  Column<std::uint32_t> at;
  find_stretches(points, 0, size_, at.data());
  find_slots(points, at.data(), found);
}

// The last point of each group narrows the search for the others, and for the next group.
void Surroundings::locate_ascending(std::span<const double> points, Candidate* found) const {
  constexpr std::size_t group = 32, most_groups = column_capacity / group;
  const std::size_t groups = points.size() / group;
  std::array<double, most_groups> lasts;
  for (std::size_t i = 0; i < groups; ++i) lasts[i] = points[(i + 1) * group - 1];
  std::array<std::uint32_t, most_groups + 1> firsts = {};
  find_stretches({lasts.data(), groups}, 0, size_, &firsts[1]);
  Column<std::uint32_t> at;
  for (std::size_t i = 0; i < groups; ++i)
    find_stretches(points.subspan(i * group, group), firsts[i], firsts[i + 1] - firsts[i] + 1,
                   &at[i * group]);
  find_stretches(points.subspan(groups * group), firsts[groups], size_ - firsts[groups], &at[groups * group]);
  find_slots(points, at.data(), found);
}

void Surroundings::find_slots(std::span<const double> points, const std::uint32_t* at,
                              Candidate* found) const {
  const SourceId* neurons = search_->index().neurons.data();
  for (std::size_t i = 0; i < points.size(); ++i) {
    const Stretch& stretch = stretches_[at[i]];
    const double nth = (points[i] - starts_[at[i]]) / stretch.first.bound->rate;
    Candidate candidate = stretch.first;
    candidate.slot += static_cast<std::uint32_t>(std::min<double>(nth, stretch.count - 1));
    __builtin_prefetch(&neurons[candidate.slot]);
    found[i] = candidate;
  }
}

}  // namespace spikemux::sim
