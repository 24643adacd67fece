package net.redwater.netdb.fuzz;

import java.util.List;
import java.util.stream.Stream;
import net.redwater.netdb.core.wire.MalformedMessageException;
import net.redwater.netdb.router.config.DocumentFile;
import net.redwater.netdb.router.toml.ConfigurationException;

/**
 * The table of stateless parsers. Those that need a key or a router's state, such as the parsers of tunnel frames,
 * reconciliation replies and stored versions, are reached through {@link NetworkTarget}.
 */
final class Parsers {
    static final List<Parser> BINARY = Stream.of(
                    "core.wire.DatagramType#of",
                    "core.wire.RequestType#of",
                    "core.wire.Endpoint#read",
                    "core.wire.Envelope#decode",
                    "core.wire.Extensions#readRemaining",
                    "core.crypto.HandshakeMessage#decode",
                    "core.record.SignedRecord#decode",
                    "core.record.RecordHeader#read",
                    "core.record.RouterRecord#decode",
                    "core.record.ServiceRecord#decode",
                    "core.record.EntryPoint#read",
                    "core.record.Delegation#read",
                    "core.record.ServiceIdentity#decode",
                    "core.record.ClientEnvelope#open",
                    "core.record.ClientEnvelope#readRestriction",
                    "core.record.ReaderRestriction#read",
                    "core.record.RecordOptions#read",
                    "core.routing.ReplicaRange#read",
                    "core.exchange.QueryDatagram#decode",
                    "core.exchange.ReplyDatagram#decode",
                    "core.exchange.ReplyContent#decode",
                    "core.exchange.BusyDatagram#decode",
                    "core.exchange.FragmentRequest#decode",
                    "core.exchange.BlobFragment#decode",
                    "core.exchange.FanOutPlan#decode",
                    "core.exchange.FanOutResult#decode",
                    "core.membership.state.MembershipMessage#read",
                    "core.membership.roster.Member#read",
                    "core.membership.roster.Announcement#decode",
                    "core.membership.roster.Announcement#decodeList",
                    "core.membership.maintenance.Gossip#decode",
                    "core.membership.backup.RosterBackup#decode",
                    "core.membership.probe.ProbeReply#decode",
                    "core.membership.poll.Vote#decode",
                    "core.membership.hotkey.HotKeyNotice#read",
                    "core.membership.hotkey.HotKeyPush#decode",
                    "core.membership.state.SharedSettings#decode",
                    "core.membership.roster.Roster#decodeMembers",
                    "core.membership.roster.RosterDelta#decode",
                    "core.membership.roster.RosterSketch#read",
                    "core.membership.poll.DeltaReply#decode",
                    "core.membership.admission.Enrollment$StoredEntry#decode",
                    "core.membership.admission.FormerMembers$FormerMember#read",
                    "core.document.SignedDocument#decode",
                    "core.document.NetworkDocument#decode",
                    "core.document.DocumentVote#decode",
                    "core.document.DocumentRequest#decode",
                    "core.tunnel.FirstHop#read",
                    "core.tunnel.FirstHopSet#decodeHops",
                    "core.tunnel.link.BuildRequest#decode",
                    "core.tunnel.link.LinkId#read",
                    "core.tunnel.onion.HopInstruction#decode",
                    "core.directory.LookupQuery#decode",
                    "core.directory.StoreQuery#decode",
                    "core.directory.RelaySamples#decodeQuery",
                    "core.directory.DirectoryReply#decode",
                    "core.attestation.AttestQuery#decode",
                    "core.attestation.AttestReply#decode",
                    "core.attestation.Attestation#read",
                    "core.attestation.ProxyQuery#decode",
                    "core.attestation.ProxyAnswer#decode",
                    "core.floodfill.ReconcileQuery#decode",
                    "core.floodfill.ReconcileReply#decode",
                    "core.catchup.Coverage#decode",
                    "core.floodfill.FetchQuery#decode",
                    "core.floodfill.CounterQuery#decode",
                    "core.floodfill.ProofQuery#decode",
                    "core.floodfill.BucketDigests#read",
                    "core.floodfill.StampedKey#read",
                    "core.client.VersionMemory$Index#decode",
                    "core.presence.DialBackOrder#decode",
                    "core.bridge.BridgeHandshake#decode",
                    "core.bridge.BridgeQuery#decode",
                    "core.bridge.DualStackDirectory#decodeEndpoints",
                    "core.quota.QuotaLedger#decode",
                    "testbed.history.OperationLog#decode",
                    "testbed.history.Increment#decode",
                    "testbed.multihost.RunIdentity#decode")
            .map(reference -> Parser.find(reference, MalformedMessageException.class, ""))
            .toList();

    static final List<Parser> TEXT = List.of(
            findValueParser("core.record.RecordKey#parse", ValidTexts.ROUTER_KEY),
            findValueParser("core.record.ServiceAddress#parse", ValidTexts.SERVICE_ADDRESS),
            findValueParser("core.record.LookupTarget#parse", ValidTexts.SERVICE_ADDRESS),
            findValueParser(
                    "core.record.LookupTarget#parse", ValidTexts.SERVICE_ADDRESS + "." + ValidTexts.CLIENT_KEY.text()),
            findValueParser("router.http.PublishRequest#parseKey", "{\"key\": \"" + ValidTexts.DELEGATED_KEY + "\"}"),
            findValueParser("router.toml.Durations#parseMillis", "90s"),
            findValueParser("router.config.EndpointText#parse", "[::1]:7650"),
            findValueParser("router.config.EndpointText#parseDestination", "127.0.0.1:7650"),
            findValueParser("router.config.SettingTexts#parseBandwidth", "1,024.5 KiB/s"),
            findValueParser("router.config.SettingTexts#parseQuota", "1,024.5 GiB/month"),
            findValueParser("router.config.ContactText#parse", ValidTexts.CONTACT),
            findValueParser("router.http.PublishRequest#parse", ValidTexts.PUBLISH_REQUEST),
            findValueParser(
                    "router.http.OverlayRequests#parseOptionsRequest",
                    "{\"options\": {\"tcp\": \"1\", \"old\": null}}"),
            findValueParser(
                    "router.http.OverlayRequests#parseSampleRequest", "{\"count\": 3, \"options\": {\"tcp\": null}}"),
            findValueParser("testbed.multihost.HostsFile#parseHostAndPort", "localhost:10000"),
            findValueParser("cli.api.ServiceRecordOptions#parseEntryPoint", ValidTexts.ROUTER_KEY + ":7@10m"),
            findValueParser(
                    "cli.api.ServiceRecordOptions#parseEntryPoint", ValidTexts.ROUTER_KEY + ":7@2027-01-31T12:00:00Z"),
            findFileParser("router.config.ServiceKeyFile#parse", ValidTexts.DELEGATED_KEY),
            findFileParser("router.config.ServiceKeyFile#parse", ValidTexts.SERVICE_KEY),
            findFileParser("router.config.RouterConfigFile#mapConfig", ValidTexts.ROUTER_CONFIG),
            findFileParser("router.config.NetworkFileMapper#mapDefinition", ValidTexts.NETWORK),
            findFileParser("router.config.NetworkFileMapper#mapDefinition", ValidTexts.OPERATED_NETWORK),
            findFileParser("router.config.DocumentFile#mapDocument", DocumentFile.formatDocument(ValidTexts.DOCUMENT)),
            findValueParser("router.config.DocumentFile#parseRange", "2001:db8::/48"),
            findValueParser("core.document.SignedDocument#parseBase64", ValidTexts.DOCUMENT.toBase64()),
            findFileParser("testbed.scenario.ScenarioFile#parse", ValidTexts.readScenario("faults")),
            findFileParser("testbed.scenario.ScenarioFile#parse", ValidTexts.readScenario("hot-key")),
            findFileParser("testbed.scenario.ScenarioFile#parse", ValidTexts.readScenario("redwater")));

    private Parsers() {}

    private static Parser findValueParser(String reference, String validInput) {
        return Parser.find(reference, IllegalArgumentException.class, validInput);
    }

    private static Parser findFileParser(String reference, String validInput) {
        return Parser.find(reference, ConfigurationException.class, validInput);
    }
}
