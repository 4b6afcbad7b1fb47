#include "spikemux/communicator.hpp"

#include <fmt/format.h>

#include "exchange/group/member.hpp"
#include "exchange/group/parcels.hpp"

namespace spikemux {
namespace {

constexpr int fault_status = 3;  // as from exit_status_of()

void check_peer(Rank peer, Rank size) {
  if (peer >= size) throw UsageError(fmt::format("there is no rank {} among {} processes", peer, size));
}

/// Collective. A barrier that tells whether any process has come from run().
bool is_any_in_run(Communicator& communicator, group::Joiner joiner) {
  const auto either = [](Bytes& total, ByteView part) { total.resize(std::max(total.size(), part.size())); };
  return !communicator.all_reduce(Channel::main, Bytes(joiner == group::Joiner::run ? 1 : 0), either).empty();
}

/// The others would not answer, or with what belongs to a collective of their recovery.
void require_others_in_step(Communicator& communicator) {
  if (!communicator.impl().is_awaited_in_run) return;
  communicator.impl().member.check();
  const std::string cause =
      "since a process was replaced, some are in run() and others wait for them outside it; start them all "
      "anew";
  communicator.abort(fault_status, cause);
  throw Fault(cause);
}

}  // namespace

Communicator::Communicator(Transport& transport, Scheduler& scheduler, const CommunicatorOptions& options)
    : impl_(std::make_unique<Impl>(transport, scheduler, options)) {}

Communicator::~Communicator() = default;

Rank Communicator::rank() const { return impl_->member.rank(); }
Rank Communicator::size() const { return impl_->member.layout().size(); }
const Machines& Communicator::machines() const { return impl_->member.machines(); }
Scheduler& Communicator::scheduler() const { return impl_->member.scheduler(); }
Liveness Communicator::liveness() const { return impl_->member.liveness(); }
Traffic Communicator::traffic() const { return impl_->member.traffic(); }
void Communicator::share_saved_step(Step step) { impl_->member.share_saved_step(step); }
Bytes Communicator::attendance() const { return impl_->attendance; }
void Communicator::end_epoch() { impl_->member.end_epoch(); }
void Communicator::allow_departures() { impl_->member.allow_departures(); }
void Communicator::abort(int code, const std::string& reason) { impl_->member.abort(code, reason); }

Epoch Communicator::join(Epoch newest_on_disk, Epoch newest_begun, ByteView attendance) {
  return group::join(*this, newest_on_disk, group::read_attendance(newest_begun, machines(), attendance),
                     group::Joiner::host);
}

Epoch group::join(Communicator& communicator, Epoch floor, const RollCall& stored, Joiner joiner) {
  Communicator::Impl& own = communicator.impl();
  Member& member = own.member;
  for (;;) {
    try {
      const Epoch epoch = member.enter(floor);
      own.is_awaited_in_run = false;
      const RollCall roll = call_roll(communicator, member.remembered(), stored);
      member.consent(roll);
      // Epochs are later than all launchers' numbers. So a launcher can take its number from any epoch, and
      // epochs that all disks have lost stay earlier ones. Only rank 0 proposes for this, and only now, or
      // each machine that starts late would flood its own.
      if (member.rank() == 0 && epoch <= std::ranges::max(roll.launchers)) {
        floor = std::ranges::max(roll.launchers);
        continue;
      }
      const bool meets_run = is_any_in_run(communicator, joiner);  // and all have consented
      member.confirm_joined(roll.launchers);
      own.is_awaited_in_run = meets_run && joiner == Joiner::host;
      own.attendance = seal_attendance(epoch, member.machines(), roll.launchers);
      own.joined_folder.clear();
      own.open_exchange = own.connects = 0;
      ++own.joins;
      return epoch;
    } catch (const EpochEnded&) {
      // Somebody proposed a later one.
    }
  }
}

void Communicator::leave() {
  try {
    barrier(Channel::main);
  } catch (const Fault&) {
    if (!impl_->member.has_finished()) throw;  // else a peer got through the barrier first
  }
  impl_->member.finish();
}

void Communicator::send(Channel channel, Rank to, ByteView message) {
  check_peer(to, size());
  impl_->member.send(group::message_stream(channel), to, message);
}

Bytes Communicator::receive(Channel channel, Rank from) {
  check_peer(from, size());
  require_others_in_step(*this);
  const group::Transfer sender{from, {}};
  Bytes message;
  impl_->member.receive(group::message_stream(channel), {&sender, 1}, {&message, 1});
  return message;
}

Bytes Communicator::all_reduce(Channel channel, Bytes value, const Combine& combine) {
  require_others_in_step(*this);
  const group::StreamId stream = group::collective_stream(channel);
  if (size() == 1) impl_->member.check();
  std::vector<Bytes> parts;
  for (const group::Stage& stage : impl_->member.plan()) {
    for (const group::Transfer& transfer : stage.sends) impl_->member.send(stream, transfer.peer, value);
    if (stage.receives.empty()) continue;
    parts.resize(stage.receives.size());
    impl_->member.receive(stream, stage.receives, parts);
    if (stage.from_above) {
      value.swap(parts.front());
    } else {
      for (const Bytes& part : parts) combine(value, part);
    }
  }
  return value;
}

void Communicator::barrier(Channel channel) {
  all_reduce(channel, {}, [](Bytes&, ByteView) {});
}

std::vector<Bytes> Communicator::all_gather(Channel channel, Bytes value) {
  Bytes entry;
  ByteWriter writer(entry);
  writer.varint(rank());
  writer.array(std::exchange(value, {}));
  const Bytes entries =
      all_reduce(channel, std::move(entry), [](Bytes& total, ByteView part) { ByteWriter(total).raw(part); });

  std::vector<Bytes> values(size());
  for (ByteReader reader(entries); !reader.empty();) {
    const std::uint64_t origin = reader.varint();
    if (origin >= size()) throw FormatError("a gathered value names an unknown rank");
    values[origin] = reader.array<std::byte>();
  }
  return values;
}

std::vector<Parcel> Communicator::all_to_all(Channel channel, std::vector<Parcel> parcels) {
  require_others_in_step(*this);
  std::vector<group::Addressed> travelling;
  std::vector<bool> addressed(size());
  const std::vector<Parcel> outgoing = std::move(parcels);
  for (const Parcel& parcel : outgoing) {
    check_peer(parcel.peer, size());
    if (addressed[parcel.peer]) throw UsageError(fmt::format("two parcels are for rank {}", parcel.peer));
    addressed[parcel.peer] = true;
    travelling.push_back({rank(), parcel.peer, parcel.bytes});
  }
  group::Preamble none;
  group::ParcelPost post(impl_->member, group::collective_stream(channel), impl_->member.plan());
  post.deliver(travelling, none);

  std::vector<Parcel> arrived;
  arrived.reserve(travelling.size());
  for (const group::Addressed& parcel : travelling) {
    arrived.push_back({parcel.from, Bytes(parcel.bytes.begin(), parcel.bytes.end())});
  }
  std::sort(arrived.begin(), arrived.end(), [](const Parcel& a, const Parcel& b) { return a.peer < b.peer; });
  return arrived;
}

}  // namespace spikemux
