#include "process.hpp"

#include <sched.h>

#include <cstring>
#include <numeric>
#include <utility>

namespace spikemux::bench {
namespace {

using Clock = std::chrono::steady_clock;

struct Visitor {
  using Item = Input;

  template <class Out>
  void read(SynapseType type, std::span<const RowSpike> rows, Out& out) {
    stream_rows(synapses[type].data(), rows, [&](const RowSpike& row, std::span<const Synapse> part) {
      const Ring shape = ring;
      const Step step = row.step;
      for (const Synapse& synapse : part) out.send(synapse.owner, shape.input_of(synapse, step));
    });
  }
  void apply(const Input& input) const { ring.add(input); }
  void prefetch(const Input& input) const { spikemux::prefetch(ring.cells + input.cell); }

  const std::vector<LargeArray<Synapse>>& synapses;
  Ring ring;
};

class QueueFiller final : public RowReader {
 public:
  using Writer = SharedQueues<sizeof(Input)>::Writer;

  QueueFiller(const std::vector<LargeArray<Synapse>>& synapses, Ring shape, Writer out)
      : synapses_(synapses), shape_(shape), out_(out) {}

  void read(SynapseType type, std::span<const RowSpike> rows) override {
    stream_rows(synapses_[type].data(), rows,
                [shape = shape_, out = out_](const RowSpike row, std::span<const Synapse> part) {
                  for (const Synapse synapse : part)
                    out.append(synapse.owner, shape.input_of(synapse, row.step));
                });
  }

 private:
  const std::vector<LargeArray<Synapse>>& synapses_;
  Ring shape_;
  Writer out_;
};

struct IdleVisitor {
  using Item = Input;

  template <class Out>
  void read(SynapseType type, std::span<const RowSpike> rows, Out&) {
    std::int64_t sum = 0;
    stream_rows(synapses[type].data(), rows, [&](const RowSpike&, std::span<const Synapse> part) {
      for (const Synapse synapse : part) sum += synapse.weight;
    });
    sink = sum;
  }
  void apply(const Input&) const {}

  const std::vector<LargeArray<Synapse>>& synapses;
  volatile std::int64_t sink = 0;
};

/// One core each, if there are enough, as the simulator's launcher does.
std::unique_ptr<Workers> make_bound_workers(Worker workers) {
  const std::vector<int> cores = allowed_cores();
  return make_thread_pool(workers, [&](Worker worker) {
    if (workers > cores.size()) return;
    cpu_set_t own;
    CPU_ZERO(&own);
    CPU_SET(cores[worker * cores.size() / workers], &own);
    sched_setaffinity(0, sizeof own, &own);
  });
}

}  // namespace

std::vector<int> allowed_cores() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

ExchangeOptions options_for(const Workload& workload, const Setting& setting) {
  return {.placement = Placement::round_robin(workload.sources, workload.processes),
          .threads = workload.threads,
          .synapse_types = workload.types,
          .compression = setting.compression,
          .sharing = setting.host == Host::masked_rows ? Sharing::by_source : setting.sharing,
          .expected_connections = workload.connections(),
          .handover_cost = setting.host == Host::queues ? 0.0 : 1.0,
          .storage = is_sorted(setting.host) ? Storage::sorted : Storage::by_slot};
}

Process::Process(const Workload& workload, const Setting& setting, Communicator& communicator)
    : workload_(workload),
      setting_(setting),
      workers_(setting.bound ? make_bound_workers(setting.workers) : make_thread_pool(setting.workers)),
      exchange_(communicator, *workers_, options_for(workload, setting)),
      ring_width_((workload.threads + setting.workers - 1) / setting.workers * workload.targets_per_thread),
      rings_(setting.workers) {
  if (ring_width_ > 65536 || setting.workers > 256)
    throw UsageError("too many targets or workers for 8-byte synapses");
}

Duration Process::for_each_batch(const std::function<void(const Batch&, std::span<Slot>)>& timed,
                                 const std::function<void(const Batch&, std::span<Slot>)>& untimed) {
  std::vector<Duration> times(setting_.workers);
  workers_->run([&](Worker worker) {
    std::vector<Slot> slots;
    for (Thread thread = worker; thread < workload_.threads; thread += setting_.workers) {
      workload_.for_each_batch(thread, [&](const Batch& batch) {
        slots.resize(batch.sources.size());
        const TimePoint start = Clock::now();
        timed(batch, slots);
        times[worker] += Clock::now() - start;
        if (untimed) untimed(batch, slots);
      });
    }
  });
  return *std::max_element(times.begin(), times.end());
}

Synapse Process::synapse_of(Thread thread, std::uint64_t connection) const {
  const Contact contact = workload_.contact(connection);
  const std::uint32_t first_target = thread / setting_.workers * workload_.targets_per_thread;
  return {contact.weight, static_cast<std::uint16_t>(first_target + contact.target),
          static_cast<std::uint8_t>(contact.delay), static_cast<std::uint8_t>(thread % setting_.workers)};
}

Duration Process::build_sorted() {
  sorted_.emplace(exchange_, interval_steps);
  synapses_.resize(std::size_t{setting_.workers} * workload_.types);
  const WeightBounds bounds{.small = largest_weight / 32.0, .large = largest_weight};
  while (setting_.host == Host::input_sums && sums_.size() < setting_.workers)
    sums_.emplace_back(ring_width_, ring_steps, bounds);
  std::vector<Duration> times(setting_.workers);
  workers_->run([&](Worker worker) {
    using Entry = std::pair<SourceId, Synapse>;
    std::vector<std::vector<Entry>> by_type(workload_.types);
    workload_.for_each_batch(worker, [&](const Batch& batch) {
      for (std::size_t i = 0; i < batch.sources.size(); ++i)
        by_type[batch.type].emplace_back(batch.sources[i], synapse_of(worker, batch.first + i));
    });
    for (SynapseType type = 0; type < workload_.types; ++type) {
      std::vector<Entry>& entries = by_type[type];
      std::ranges::sort(entries, {},
                        [](const Entry& entry) { return std::pair(entry.first, entry.second.delay); });
      LargeArray<Synapse>& synapses = synapses_[worker * workload_.types + type];
      synapses = LargeArray<Synapse>(entries.size());
      std::ranges::transform(entries, synapses.begin(), &Entry::second);
      SortedDispatcher::DelayOf delay_of;
      if (setting_.host == Host::by_deadline) delay_of = [&](Slot slot) { return synapses[slot].delay; };
      const TimePoint start = Clock::now();
      sorted_->index(
          worker, type, entries.size(), [&](Slot slot) { return entries[slot].first; }, delay_of);
      times[worker] += Clock::now() - start;
    }
  });
  exchange_.finish();
  return *std::ranges::max_element(times);
}

SortedDispatcher::Receive Process::receiver_of(Worker worker) {
  return [this, worker](SynapseType type, std::span<const RowSpike> rows) {
    const Synapse* synapses = synapses_[worker * workload_.types + type].data();
    if (!sums_.empty()) {
      return stream_rows(synapses, rows,
                         [&sums = sums_[worker]](const RowSpike row, std::span<const Synapse> part) {
                           sums.add(part, [=](Synapse synapse) {
                             return InputSums::Input{synapse.target, row.step + synapse.delay,
                                                     static_cast<double>(synapse.weight)};
                           });
                         });
    }
    for_each_prefetched(
        rows, [=](Slot slot) { return synapses + slot; },
        [synapses, ring = ring_of(worker)](const RowSpike row) {
          for (const Synapse synapse : std::span(synapses + row.first, row.count))
            ring.add(ring.input_of(synapse, row.step));
        });
  };
}

void Process::deliver_waiting() {
  if (sorted_) workers_->run([&](Worker worker) { sorted_->deliver_waiting(worker, receiver_of(worker)); });
}

BuildTimes Process::build(const std::function<void()>& before_synapses) {
  workers_->run([&](Worker worker) { rings_[worker] = LargeArray<std::int64_t>(ring_steps * ring_width_); });
  if (is_sorted(setting_.host)) return {.place = build_sorted()};
  const auto time_of = [](const auto& work) {
    const TimePoint start = Clock::now();
    work();
    return Clock::now() - start;
  };
  BuildTimes times;
  times.count = for_each_batch(
      [&](const Batch& batch, auto) { exchange_.count(batch.thread, batch.type, batch.sources); });
  times.assign = time_of([&] { exchange_.assign_slots(); });
  before_synapses();
  allocate();
  times.place = for_each_batch([&](const Batch& batch, auto slots) { place(batch, slots); },
                               [&](const Batch& batch, auto slots) { store(batch, slots); });
  times.finish = time_of([&] { exchange_.finish(); });
  if (setting_.host == Host::masked_rows) masked_rows_.emplace(exchange_, synapses_);
  return times;
}

void Process::allocate() {
  if (setting_.host == Host::own_order) {
    own_order_.emplace(exchange_);
    synapses_.emplace_back(workload_.connections());
    return;
  }
  if (setting_.host == Host::dispatcher || setting_.host == Host::split) dispatcher_.emplace(exchange_);
  if (setting_.host == Host::queues) {
    const double deliveries =
        static_cast<double>(workload_.spikes(0).size()) * workload_.fan_out * workload_.threads;
    const double of_worker = deliveries / setting_.workers;
    queues_.emplace(QueueShape{setting_.workers, setting_.workers, of_worker / setting_.workers, of_worker});
  }
  if (setting_.host == Host::canonical) dispatcher_.emplace(exchange_, Order::canonical);
  for (SynapseType type = 0; type < workload_.types; ++type) {
    synapses_.emplace_back(exchange_.slot_count(type));
    if (dispatcher_) dispatcher_->prefetch_from(type, synapses_.back().data());
  }
}

void Process::place(const Batch& batch, std::span<Slot> slots) {
  if (dispatcher_) return dispatcher_->place(batch.thread, batch.type, batch.sources, slots);
  if (!own_order_) return exchange_.place(batch.thread, batch.type, batch.sources, slots);
  std::iota(slots.begin(), slots.end(), batch.first);
  own_order_->place(batch.thread, batch.type, batch.sources,
                    std::vector<std::uint32_t>(slots.begin(), slots.end()));
}

void Process::store(const Batch& batch, std::span<Slot> slots) {
  Synapse* synapses = synapses_[own_order_ ? 0 : batch.type].data();
  for (std::size_t i = 0; i < slots.size(); ++i) {
    if (i + 96 < slots.size()) prefetch_to_write(synapses + slots[i + 96]);
    synapses[slots[i]] = synapse_of(batch.thread, batch.first + i);
  }
}

void Process::deliver_through_queues() {
  workers_->run([&](Worker worker) {
    QueueFiller filler(synapses_, ring_of(worker), {*queues_, worker});
    exchange_.read_rows(worker, filler);
  });
  workers_->run([&](Worker worker) {
    queues_->share_spare_chunks(worker);
    queues_->drain(worker, worker, [ring = ring_of(worker)](const std::byte* item) {
      Input input{};
      std::memcpy(&input, item, sizeof input);
      ring.add(input);
    });
  });
}

void Process::deliver(std::span<const Spike> spikes) {
  if (queues_) return deliver_through_queues();
  workers_->run([&](Worker worker) {
    const Ring ring = ring_of(worker);
    const LargeArray<Synapse>* synapses = synapses_.data();
    if (masked_rows_) {
      masked_rows_->deliver(worker, spikes, ring);
    } else if (sorted_) {
      sorted_->deliver(worker, receiver_of(worker), SortedDispatcher::Then::next_interval);
    } else if (setting_.host == Host::split) {
      dispatcher_->deliver_split(
          worker,
          [=](SynapseType type, Slot slot, Step step) { return ring.input_of(synapses[type][slot], step); },
          [=](Input input) { ring.add(input); }, [=](Input input) { return ring.cells + input.cell; });
    } else if (dispatcher_) {
      dispatcher_->deliver(worker, [=](SynapseType type, Slot slot, Step step) {
        ring.add(ring.input_of(synapses[type][slot], step));
      });
    } else if (own_order_) {
      const Synapse* own = synapses[0].data();
      own_order_->deliver(
          worker,
          [=](SynapseType, std::uint32_t index, Step step) { ring.add(ring.input_of(own[index], step)); },
          [=](SynapseType, std::uint32_t index) { return own + index; });
    } else {
      Visitor visitor{synapses_, ring};
      exchange_.deliver(worker, visitor);
    }
  });
}

void Process::read_only() {
  workers_->run([&](Worker worker) {
    IdleVisitor visitor{synapses_};
    exchange_.deliver(worker, visitor);
  });
}

void Process::move_sums_to_ring(Worker worker, Interval interval) {
  sums_[worker].take(interval, [&](std::span<const InputSums::Arrived> steps) {
    for (Step lag = 0; lag < steps.size(); ++lag) {
      std::int64_t* cells = &rings_[worker][(interval.first + lag) % ring_steps * ring_width_];
      for (std::size_t target = 0; target < ring_width_; ++target)
        cells[target] = static_cast<std::int64_t>(steps[lag].excitatory(target));
    }
  });
}

Digest Process::consume(Interval interval) {
  std::atomic<Digest> digest{0};
  workers_->run([&](Worker worker) {
    if (!sums_.empty()) move_sums_to_ring(worker, interval);
    Digest sum = 0;
    for (Step step = interval.first; step <= interval.last; ++step) {
      std::int64_t* cell = &rings_[worker][step % ring_steps * ring_width_];
      const std::uint64_t factor = step_factor(step);
      for (Thread thread = worker; thread < workload_.threads; thread += setting_.workers) {
        for (std::uint32_t target = 0; target < workload_.targets_per_thread; ++target, ++cell) {
          sum += std::exchange(*cell, 0) * target_factor(thread, target) * factor;
        }
      }
    }
    digest += sum;
  });
  return digest;
}

Digest Process::expected_digest(const LargeArray<std::uint64_t>& step_factors) {
  std::array<std::uint64_t, longest_delay + 1> delay_factors{};
  for (Step delay = 0; delay <= longest_delay; ++delay) delay_factors[delay] = step_factor(delay);
  std::atomic<Digest> digest{0};
  for_each_batch([&](const Batch& batch, auto) {
    Digest sum = 0;
    for (std::size_t i = 0; i < batch.sources.size(); ++i) {
      if (i + 96 < batch.sources.size()) prefetch(&step_factors[batch.sources[i + 96]]);
      const Contact contact = workload_.contact(batch.first + i);
      sum += contact.weight * target_factor(batch.thread, contact.target) * delay_factors[contact.delay] *
             step_factors[batch.sources[i]];
    }
    digest += sum;
  });
  return digest;
}

std::size_t Process::synapse_bytes() const {
  std::size_t bytes = 0;
  for (const LargeArray<Synapse>& array : synapses_) bytes += large_array_footprint(array.bytes());
  return bytes;
}

std::size_t Process::extra_bytes() const {
  if (masked_rows_) return masked_rows_->bytes();
  if (sorted_) return sorted_->bytes();
  return dispatcher_ ? dispatcher_->bytes() : own_order_ ? own_order_->bytes() : 0;
}

}  // namespace spikemux::bench
