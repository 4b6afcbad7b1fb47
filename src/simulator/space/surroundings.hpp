// The cells around one seeker, laid out on a line on which each neuron is as long as its rate.
#pragma once

#include "simulator/space/search.hpp"

namespace spikemux::sim {

/// A neuron of the pool, as one seeker sees it.
struct Candidate {
  std::uint32_t slot;
  std::uint16_t image;  ///< Of the seeker. A mask that is wider than the torus may hold a neuron twice.
  bool is_far;          ///< Then it was drawn from the whole pool, and counts only if its cell is far.
  const Search::Bound* bound;

  /// Equal only for the same candidate.
  std::uint64_t key() const { return slot | std::uint64_t{image} << 32 | std::uint64_t{is_far} << 48; }
};

class Surroundings {
 public:
  /// Consecutive slots with one bound.
  struct Stretch {
    Candidate first;
    std::uint32_t count;
  };

  /// Keeps `search` by reference, until the next call.
  void look_around(const Search& search, SourceId seeker);

  /// On a torus, a mask that crosses an edge is laid around a second image of the seeker.
  const Point& image(std::size_t nth) const { return images_[nth]; }
  std::size_t images() const { return image_count_; }
  bool is_far(SourceId neuron) const;

  /// Those with an infinite rate, which are not on the line ...
  std::span<const Stretch> certain() const { return certain_; }
  /// ... and the others.
  std::span<const Stretch> on_line() const { return {stretches_.data(), size_}; }
  double line_length() const { return starts_[size_]; }
  /// Who lies at each of at most column_capacity `points`. The line must have a length.
  void locate(std::span<const double> points, Candidate* found) const;
  /// The same, and faster, for points that ascend.
  void locate_ascending(std::span<const double> points, Candidate* found) const;

 private:
  struct NearColumn {
    std::size_t cell_offset;
    std::uint32_t bound_offset;
  };

  std::size_t place_images(const Box& mask);
  void list_columns(std::size_t axis, ValueRange coordinates);
  void add_near_cells(std::uint16_t image);
  void add_listed_near_cells(std::uint16_t image);
  /// Each lies in one of `count` stretches from the `first` on.
  void find_stretches(std::span<const double> points, std::uint32_t first, std::uint32_t count,
                      std::uint32_t* at) const;
  void find_slots(std::span<const double> points, const std::uint32_t* at, Candidate* found) const;
  void make_room(std::size_t stretches);
  /// Takes and gives the state of the line, so that loops can keep it in registers.
  void add(const Stretch& stretch, std::size_t& size, double& length);

  const Search* search_ = nullptr;
  Point position_ = {};
  std::array<Point, 1 << most_axes> images_ = {};
  std::size_t image_count_ = 0;
  std::array<std::vector<NearColumn>, most_axes> columns_;
  std::vector<Stretch> certain_;
  std::vector<Stretch> stretches_;
  std::vector<double> starts_ = {0};  ///< Of each of those on the line, and the end of the last.
  std::size_t size_ = 0;
};

}  // namespace spikemux::sim
