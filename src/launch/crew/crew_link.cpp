#include "launch/crew/crew_link.hpp"

#include "launch/agreement/member_state.hpp"
#include "launch/status/console.hpp"
#include "launch/system/secret.hpp"

namespace spikemux::launch {

Bytes CrewOrder::encode() const {
  Bytes message;
  ByteWriter out(message);
  out.put(script);
  out.put(number);
  put_machines(out, machines);
  out.put(run);
  out.array(folder);
  out.varint(keeps_runs ? 1 : 0);
  out.put(exit_status);
  out.varint(files.size());
  for (const std::string& each : files) out.array(each);
  out.varint(adds_files ? 1 : 0);
  return message;
}

CrewOrder CrewOrder::from(ByteView message, Machine machine_count) {
  ByteReader in(message);
  const auto number = [&] { return in.get<std::uint64_t>(); };
  CrewOrder order{number(),         number(),     get_machines(in, machine_count), number(), in.text(),
                  in.varint() != 0, in.get<int>()};
  for (std::uint64_t left = in.varint(); left > 0; --left) order.files.push_back(in.text());
  order.adds_files = in.varint() != 0;
  return order;
}

Bytes CrewReport::encode() const {
  Bytes message;
  ByteWriter out(message);
  out.put(member);
  out.put(script);
  out.put(number);
  out.varint(has_launcher ? 1 : 0);
  out.varint(is_leaving ? 1 : 0);
  out.varint(waits_outside ? 1 : 0);
  out.put(exit_status);
  out.array(last_words);
  out.put(held);
  out.array(known_files);
  return message;
}

CrewReport CrewReport::from(ByteView message) {
  ByteReader in(message);
  const auto number = [&] { return in.get<std::uint64_t>(); };
  const auto flag = [&] { return in.varint() != 0; };
  return {number(),
          number(),
          number(),
          flag(),
          flag(),
          flag(),
          in.get<int>(),
          in.text(),
          in.get<HeldRun>(),
          in.array<std::uint32_t>()};
}

CrewLink::CrewLink(const Request& request) : list_(request.host_options.hosts) {
  require_whole(request.host_options, list_.count());
  transport_ = make_tcp_transport({.rank = request.host_options.index.value_or(0),
                                   .machines = list_.machines(list_.count()),
                                   .endpoints = list_.launcher_endpoints(),
                                   .secret = read_secret(request.host_options.secret_file),
                                   .run = checksum(text_bytes("crew")),
                                   .shared_memory = false,
                                   .spin = false,
                                   .on_refusal = mention,
                                   .calls_back = TcpOptions::CallsBack::all,
                                   .on_displaced = [this] { is_displaced_ = true; }});
}

std::string CrewLink::name(const MachineSet& machines) const {
  return name_machines(machines, transport_->machines());
}

void CrewLink::send(Machine to, const Bytes& message) {
  const ByteView part = message;
  if (transport_->backlog(to) == 0) transport_->send(to, {&part, 1});
  transport_->poll(*this);
}

std::vector<CrewLink::Message> CrewLink::receive(Duration limit) {
  if (inbox_.empty()) transport_->wait(limit, false);
  transport_->poll(*this);
  const TimePoint now = std::chrono::steady_clock::now();
  clock_ += std::min<Duration>(now - std::exchange(looked_, now), 2 * tick);
  return std::exchange(inbox_, {});
}

void CrewLink::on_message(Rank from, ByteView message) {
  inbox_.push_back({from, {message.begin(), message.end()}});
}

}  // namespace spikemux::launch
