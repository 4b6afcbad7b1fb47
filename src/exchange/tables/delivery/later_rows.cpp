#include "spikemux/later_rows.hpp"

#include <algorithm>
#include <utility>

namespace spikemux {
namespace {

/// Short rows of this number take about 50 microseconds, which is how long a frame may wait for its relay.
constexpr std::size_t longest_batch = 1024;

/// A list that used less of its room gives it back. Lists take turns, so each would grow to a burst's size.
constexpr std::size_t most_room_per_row = 4;

}  // namespace

void LaterRows::keep(const Batch& batch) {
  if (batch.rows.empty()) return;
  const auto [place, is_new] = lists_.try_emplace(batch.read_through);
  List& list = place->second;
  if (is_new && !spare_.empty()) {
    list = std::move(spare_.back());
    spare_.pop_back();
  }
  list.rows.insert(list.rows.end(), batch.rows.begin(), batch.rows.end());
  if (list.runs.empty() || list.runs.back().type != batch.type) list.runs.push_back({batch.type, 0});
  list.runs.back().end = list.rows.size();
  size_ += batch.rows.size();
}

LaterRows::Batch LaterRows::take_due(Step deadline) {
  if (next_run_ == due_.runs.size()) {
    if (lists_.empty() || lists_.begin()->first >= deadline) return {};
    auto earliest = lists_.extract(lists_.begin());
    if (due_.rows.capacity() > most_room_per_row * due_.rows.size()) due_ = {};
    due_.rows.clear();
    due_.runs.clear();
    spare_.push_back(std::exchange(due_, std::move(earliest.mapped())));
    due_read_through_ = earliest.key();
    next_run_ = next_row_ = 0;
  }
  const Run run = due_.runs[next_run_];
  const auto rows = std::span(due_.rows).subspan(next_row_, std::min(run.end - next_row_, longest_batch));
  next_row_ += rows.size();
  if (next_row_ == run.end) ++next_run_;
  size_ -= rows.size();
  return {run.type, due_read_through_, rows};
}

void LaterRows::clear() { *this = LaterRows(most_rows_); }

std::size_t LaterRows::bytes() const {
  std::size_t rows = due_.rows.capacity();
  for (const auto& [step, list] : lists_) rows += list.rows.capacity();
  for (const List& list : spare_) rows += list.rows.capacity();
  return rows * sizeof(RowSpike);
}

}  // namespace spikemux
