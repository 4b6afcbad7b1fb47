#include "spikemux/dispatcher.hpp"

#include <tuple>

#include "exchange/tables/check_id.hpp"

namespace spikemux {

/// Keeps an interval's rows for sorting. Shared rows go to the worker that sorts their part of the order.
class Dispatcher::Collector {
 public:
  using Item = Pass;

  Collector(const Exchange& exchange, std::vector<Pass>& passes)
      : exchange_(exchange), sources_(exchange.options().placement.sources()), passes_(passes) {}

  /// Not sooner, since a worker that has yet to contribute may be walking the last interval's shared passes.
  template <class Out>
  bool catch_up(Out& /*out*/) {
    passes_.clear();
    return false;
  }

  template <class Out>
  void read(SynapseType type, std::span<const RowSpike> rows, Out& out) {
    const Interval interval = exchange_.interval();
    const std::uint64_t keys_per_worker = interval.steps() * sources_ / exchange_.workers().size() + 1;
    for (const RowSpike& row : rows) {
      const std::uint64_t key = (row.step - interval.first) * sources_ + row.source;
      out.send(Out::hands_over ? static_cast<Worker>(key / keys_per_worker) : 0, {row, type, 1});
    }
  }

  void apply(const Pass& pass) { passes_.push_back(pass); }

  void sort() {
    const auto key = [](const Pass& pass) {
      return std::tuple(std::uint64_t{pass.step} << 32 | pass.source, pass.type, pass.first);
    };
    std::sort(passes_.begin(), passes_.end(), [&](const Pass& a, const Pass& b) { return key(a) < key(b); });
    std::size_t kept = 0;
    for (const Pass& pass : passes_) {
      if (kept > 0 && key(passes_[kept - 1]) == key(pass)) {
        ++passes_[kept - 1].repeats;
      } else {
        passes_[kept++] = pass;
      }
    }
    passes_.resize(kept);
  }

 private:
  const Exchange& exchange_;
  std::uint64_t sources_;
  std::vector<Pass>& passes_;
};

Dispatcher::Dispatcher(Exchange& exchange, Order order)
    : exchange_(exchange),
      order_(order),
      shared_rows_(exchange.sharing() == Sharing::by_source && exchange.workers().size() > 1),
      types_(exchange.options().synapse_types),
      passes_(exchange.workers().size()) {
  if (exchange.options().storage == Storage::sorted)
    throw UsageError("Storage::sorted needs a SortedDispatcher");
  for (SynapseType type = 0; type < types_.size(); ++type) {
    unplaced_ += exchange.slot_count(type);
    if (!shared_rows_) continue;
    const std::size_t size = exchange.slot_count(type) + Owners::slack;
    types_[type].owners = LargeArray<std::uint8_t>(size);
    if (passes_.size() > 256) types_[type].owners_high = LargeArray<std::uint8_t>(size);
  }
}

Dispatcher::TypeInfo& Dispatcher::type_at(SynapseType type) {
  tables::check_id("synapse type", type, types_.size());
  return types_[type];
}

void Dispatcher::place(Thread thread, SynapseType type, std::span<const SourceId> sources,
                       std::span<Slot> slots) {
  exchange_.place(thread, type, sources, slots);
  unplaced_.fetch_sub(slots.size(), std::memory_order_relaxed);
  if (!shared_rows_) return;
  TypeInfo& info = types_[type];
  const auto worker = static_cast<Worker>(thread % passes_.size());
  for (const Slot slot : slots) info.owners[slot] = static_cast<std::uint8_t>(worker);
  if (worker < 256) return;
  for (const Slot slot : slots) info.owners_high[slot] = static_cast<std::uint8_t>(worker / 256);
}

void Dispatcher::check_all_placed() const {
  if (unplaced_.load(std::memory_order_relaxed) == 0) return;
  throw UsageError("a dispatcher delivers only if all connections went through its own place()");
}

void Dispatcher::collect(Worker worker) {
  tables::check_id("worker", worker, passes_.size());
  Collector collector(exchange_, passes_[worker].list);
  exchange_.deliver(worker, collector);
  collector.sort();
  if (shared_rows_) exchange_.meet(worker);
}

std::size_t Dispatcher::bytes() const {
  std::size_t total = 0;
  for (const TypeInfo& info : types_) total += info.owners.bytes() + info.owners_high.bytes();
  for (const Passes& part : passes_) total += part.list.capacity() * sizeof(Pass);
  return total;
}

}  // namespace spikemux
